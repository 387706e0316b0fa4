package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.host.StubbedHost;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Application;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.Contested;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An object has had its turn on a host, and another host insists while a further call loads. */
class LaterLoadsTest {
  public static final class Index extends DurableObject {
    private final DurableMap<String> early = map("a", String.class);
    private final DurableMap<String> late = map("z", String.class);

    public String find(String key) {
      return (key.equals("a") ? early : late).get(key);
    }
  }

  private static final String OBJECT = "index/large";

  private final ManualLoop loop = new ManualLoop();
  private final List<Status> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          1 << 30,
          reply -> replies.add(reply.getStatus()));

  @BeforeEach
  void serveForAWhile() {
    host.types = Application.of(Index.class)::type;
    host.lease.setSequence(1);
    loop.runFor(1000);
    startToLoad("z", Duration.ofMillis(200));
    loop.runFor(4000);
    assertThat(replies).containsExactly(Status.OK);
  }

  @Test
  void theLoadIsBrief_theObjectGoes() {
    startToLoad("a", Duration.ofMillis(500));

    insist();
    loop.runFor(1000);

    assertThat(host.meters.get("tenure.host.activations").gauge().value()).isZero();
  }

  @Test
  void theCallHasLoadedForLong_itIsAnsweredFirst() {
    startToLoad("a", Duration.ofSeconds(7));
    loop.runFor(2000);

    insist();
    loop.runFor(6000);

    assertThat(replies).containsExactly(Status.OK, Status.OK);
  }

  private void startToLoad(String key, Duration time) {
    int loads = host.loads.size();
    host.loadTime = time;
    host.take(
        Call.newBuilder()
            .setObject(OBJECT)
            .setShard(StubbedHost.SHARD)
            .setMethod("find")
            .setArguments(ByteString.copyFromUtf8("{\"key\":\"" + key + "\"}"))
            .build());
    loop.runFor(100);
    assertThat(host.loads).hasSize(loads + 1);
  }

  private void insist() {
    Contested.Builder contest = Contested.newBuilder().setShard(StubbedHost.SHARD);
    host.hear(contest.setObject(OBJECT).setInsists(true).build());
  }
}
