package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Client;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.legacy.ProtoCommit;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.EraseRequest;
import io.tenure.wire.Methods;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A callee keeps its answer to saved work for as long as that may be repeated, and no longer. */
class SpentAnswersTest {
  private static final String CLERK = "clerk/caller";
  private static final String CALLEE = "clerk/callee";

  public static final class Clerk extends DurableObject {
    private final Cell<Long> lookups = cell("lookups", 0L);

    public void begin(String turn) {
      if (turn.equals("message")) {
        object(Clerk.class, name()).send(Clerk::ask, turn);
      } else {
        setAlarm(turn, now());
      }
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      if (alarm.name().equals("through a broker")) {
        object(Clerk.class, "broker").independently("errand").call(Clerk::ask, "half done");
      } else if (alarm.name().equals("through a broker that throws")) {
        object(Clerk.class, "broker").independently("errand").call(Clerk::ask, "throws");
      } else {
        ask(alarm.name());
      }
    }

    public void ask(String turn) {
      object(Clerk.class, "callee").independently("address").call(Clerk::disclose);
      if (turn.equals("half done")) {
        throw new CallFailed("timeout", "not now");
      } else if (turn.equals("throws")) {
        throw new IllegalStateException("not at all");
      }
    }

    public String disclose() {
      lookups.update(it -> it + 1);
      return "an address";
    }

    public void cancel() {
      clearAlarm("half done");
    }

    public void cancelFor() {
      object(Clerk.class, "caller").call(Clerk::cancel);
    }

    @ReadOnly
    public long lookups() {
      return lookups.get();
    }
  }

  private final Workbench bench = new Workbench(1, Clerk.class);

  /** The keys of the answers that have been written, and not deleted since. */
  private final NavigableSet<ByteString> kept =
      new TreeSet<>(ByteString.unsignedLexicographicalComparator());

  SpentAnswersTest() {
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Batch batch) {
            Batches.operationsOf(batch).forEach(it -> note(it.getCommit()));
          }
        };
  }

  private void note(ProtoCommit commit) {
    commit.getClearsList().forEach(it -> kept.subSet(it.getFrom(), it.getTo()).clear());
    commit.getWritesList().stream()
        .filter(row -> row.getKey().byteAt(0) == StateKeys.KEPT_ANSWER)
        .forEach(
            row -> {
              var _ = row.hasValue() ? kept.add(row.getKey()) : kept.remove(row.getKey());
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarm", "message"})
  void theCallersHostDiesBeforeTheCalleeHasHeard_itsNextOwnerReleasesTheAnswer(String turn) {
    bench.cluster.network.loses =
        message -> message instanceof Call it && it.getMethod().equals(Methods.RELEASE_ANSWERS);
    begin(turn);

    bench.restartHosts();
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(60_000);

    assertThat(kept).isEmpty();
    assertThat(lookups()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cleared", "cleared by a caller", "deleted"})
  void anAlarmIsHalfDone_itsAnswerStaysUntilTheAlarmIsGone(String how) {
    begin("half done");
    bench.call(CLERK, "begin", Map.of("turn", "half done, and another"));
    bench.restartHosts();
    bench.world.runFor(60_000);
    assertThat(kept).hasSize(1);
    assertThat(lookups()).isEqualTo(2);

    switch (how) {
      case "cleared" -> bench.call(CLERK, "cancel", Map.of());
      case "deleted" -> bench.call(CLERK, Methods.DELETE, Map.of());
      default -> bench.call("clerk/boss", "cancelFor", Map.of());
    }
    bench.world.runFor(10_000);

    assertThat(kept).isEmpty();
  }

  @Test
  void theCalleeIsErased_itsAnswerGoesWithIt() {
    begin("half done");
    List<Result> results = new ArrayList<>();
    EraseRequest request = EraseRequest.newBuilder().setWaitsForWork(true).build();

    bench
        .cluster
        .laneOf(bench.cluster.edges.getFirst())
        .call(new Client(), Invocation.erase(CALLEE, request), results::add);
    bench.world.runFor(3_000);

    assertThat(results.getFirst().value().toStringUtf8()).contains("DONE");
    assertThat(kept).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"through a broker", "through a broker that throws"})
  void aCalleeThatHasNotReturnedIsGivenUp_itsOwnCalleeDropsItsAnswer(String turn) {
    bench.call(CLERK, "begin", Map.of("turn", turn));
    bench.world.runFor(3_000);
    assertThat(kept).isNotEmpty();
    bench.restartHosts();
    bench.world.runFor(20_000);
    bench.call(CLERK, Methods.DELETE, Map.of());
    bench.world.runFor(60_000);

    assertThat(lookups()).isOne();
    assertThat(kept).isEmpty();
  }

  private void begin(String turn) {
    bench.call(CLERK, "begin", Map.of("turn", turn));
    bench.world.runFor(3_000);
    assertThat(kept).hasSize(1);
  }

  private long lookups() {
    return bench.call(CALLEE, "lookups", Map.of()).asLong();
  }
}
