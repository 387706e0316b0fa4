package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Application;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A host shares a heap of 256 MiB with other roles, whose buffers the test fills. */
class LargeTurnsTest {
  private static final int FULL_BYTES = 64 << 20;
  private static final AtomicInteger INSERTED_MEGABYTES = new AtomicInteger();

  private final ManualLoop loop = new ManualLoop();
  private final List<String> answers = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          64 << 20,
          reply -> answers.add(reply.getValue().toStringUtf8()));
  private long bufferedBytes;

  public static final class Archive extends DurableObject {
    private final DurableMap<String> parts = map("parts", String.class);
    private int turnsOfThisInstance;

    public int store(int megabytes) {
      turnsOfThisInstance++;
      for (int i = 0; i < megabytes; i++) {
        parts.put("part" + i, "x".repeat(1_000_000));
      }
      return turnsOfThisInstance;
    }

    public long insert(int megabytes) {
      sql().execute("CREATE TABLE IF NOT EXISTS parts (content)");
      for (int i = 0; i < megabytes; i++) {
        try {
          sql().execute("INSERT INTO parts VALUES (?)", "x".repeat(1_000_000));
          INSERTED_MEGABYTES.incrementAndGet();
        } catch (RuntimeException | Error _) {
          return -1;
        }
      }
      return sql().query(Long.class, "SELECT count(*) FROM parts").getFirst();
    }
  }

  @BeforeEach
  void start() {
    host.types = Application.of(Archive.class)::type;
    host.node.count(() -> bufferedBytes);
  }

  @Test
  void theNodesBuffersAreFull_aLargeTurnWaitsAndThenRunsAfresh() {
    bufferedBytes = FULL_BYTES;
    store("small", 1);
    store("large", 15);
    assertThat(answers).containsExactly("1");

    bufferedBytes = 0;
    loop.runFor(3000);

    assertThat(answers).containsExactly("1", "1");
    assertThat(host.meters.counter("tenure.host.commits").count()).isEqualTo(2);
    assertThat(host.node.isHalfFullWith(10 << 20)).isFalse();
  }

  @Test
  void theNodesBuffersAreFull_aLargeSqlTurnWaitsBeforeItsPagesFillTheHeap() {
    bufferedBytes = FULL_BYTES;
    call("large", "insert", 13);
    assertThat(answers).isEmpty();
    assertThat(INSERTED_MEGABYTES).hasValueBetween(1, 4);

    bufferedBytes = 0;
    loop.runFor(3000);

    assertThat(answers).containsExactly("13");
  }

  @Test
  void theNodesBuffersFill_idleStateGivesWay() {
    List.of("a", "b", "c").forEach(name -> store(name, 10));
    assertThat(stateBytes()).isGreaterThan(30e6);

    bufferedBytes = FULL_BYTES;
    loop.runFor(3000);

    assertThat(stateBytes()).isLessThan(11e6);
  }

  @Test
  void anObjectWaitsForRoom_itKeepsNoStateMeanwhile() {
    store("a", 10);
    assertThat(stateBytes()).isGreaterThan(10e6);
    bufferedBytes = FULL_BYTES;

    store("a", 10);

    assertThat(answers).hasSize(1);
    assertThat(stateBytes()).isLessThan(1e6);
  }

  private double stateBytes() {
    return host.meters.get("tenure.host.memory.bytes").gauge().value();
  }

  private void store(String name, int megabytes) {
    call(name, "store", megabytes);
  }

  private void call(String name, String method, int megabytes) {
    host.take(
        Call.newBuilder()
            .setObject("archive/" + name)
            .setMethod(method)
            .setShard(StubbedHost.SHARD)
            .setArguments(ByteString.copyFromUtf8("{\"megabytes\":" + megabytes + "}"))
            .build());
    loop.runFor(1000);
  }
}
