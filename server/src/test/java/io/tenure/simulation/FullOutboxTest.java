package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.cluster.Context;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An outbox that other objects' messages have filled must still be able to drain. */
class FullOutboxTest {
  /** About 42 of these are as much as clients may put into an outbox. */
  private static final String LOAD = "x".repeat(200_000);

  private static final int ORDERS = 120;

  public static final class Worker extends DurableObject {
    record Job(String load) implements Effect {
      @Override
      public String run(Context context) throws IOException {
        throw new IOException("the service is down, so the job takes all of its attempts");
      }
    }

    private final Cell<Integer> count = cell("count", 0);

    public void order(String worker, String method, String peer, int times) {
      for (int i = 0; i < times; i++) {
        worker(worker).send(method, Map.of("peer", peer));
      }
    }

    public void startJob(String peer) {
      startEffect(new Job(LOAD));
    }

    @Override
    protected void onEffect(EffectResult result) {
      worker("tally").send(Worker::done, LOAD);
    }

    public void ask(String peer) {
      worker(peer).send(Worker::answer, LOAD);
    }

    public void answer(String load) {
      worker(callingObject().orElseThrow().name()).send(Worker::done, load);
    }

    public void callAndAsk(String peer) {
      worker("tally").call(Worker::done, "");
      ask(peer);
    }

    public int done(String load) {
      return count.update(n -> n + 1);
    }

    @ReadOnly
    public int count() {
      return count.get();
    }

    private ObjectRef<Worker> worker(String name) {
      return object(Worker.class, name);
    }
  }

  private final Workbench bench = new Workbench(1, Worker.class);

  @Test
  void effectsFillTheOutboxAndTheirHookSends_allOfThemFinish() {
    order("a", "startJob", "");
    bench.world.runFor(150_000);

    assertThat(countOf("tally")).isEqualTo(ORDERS);
  }

  @Test
  void twoObjectsAreFullOfQuestionsForEachOther_allAreAnswered() {
    holdBackQuestions();
    order("a", "ask", "b");
    order("b", "ask", "a");
    bench.world.runFor(10_000);
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(300_000);

    assertThat(countOf("a")).isEqualTo(ORDERS);
    assertThat(countOf("b")).isEqualTo(ORDERS);
  }

  @Test
  void objectIsFullOfQuestionsForItself_allAreAnswered() {
    holdBackQuestions();
    order("a", "ask", "a");
    bench.world.runFor(10_000);
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(300_000);

    assertThat(countOf("a")).isEqualTo(ORDERS);
  }

  @Test
  void turnFindsTheOutboxFullAfterACall_thatCallIsRolledBack() {
    holdBackQuestions();
    order("a", "ask", "b");
    bench.world.runFor(10_000);

    Result result = bench.await("worker/a", "callAndAsk", Map.of("peer", "b"), "key");

    assertThat(countOf("tally")).isZero();
    assertThat(result.code()).isEqualTo(Code.OVERLOADED);
    assertThat(result.mayHaveApplied()).isFalse();
  }

  private void holdBackQuestions() {
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getMethod().equals("answer");
  }

  private void order(String worker, String method, String peer) {
    bench.call(
        "worker/boss",
        "order",
        Map.of("worker", worker, "method", method, "peer", peer, "times", ORDERS));
  }

  private int countOf(String name) {
    return bench.call("worker/" + name, "count", Map.of()).asInt();
  }
}
