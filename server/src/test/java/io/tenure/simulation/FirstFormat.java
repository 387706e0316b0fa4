package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.Formats;
import io.tenure.wire.ObjectOrigin;
import java.util.function.BiConsumer;

/** For tests of calls in a cluster that still has nodes of 0af4bc01. */
final class FirstFormat {
  static final String REFUSAL =
      "calls of other objects' writing methods wait until the cluster's upgrade from format 1 is"
          + " finished. See ./tenure status";

  private FirstFormat() {}

  static void enter(Workbench bench) {
    bench.cluster.setFormat(Formats.FIRST, bench.cluster.network.nodes.values());
  }

  static void leave(Workbench bench) {
    bench.cluster.setFormat(Formats.SECOND, bench.cluster.network.nodes.values());
  }

  static void assertRefused(Result result) {
    assertThat(result.code()).isEqualTo(Code.OVERLOADED);
    assertThat(result.explanation().detail()).isEqualTo(REFUSAL);
    assertThat(result.mayHaveApplied()).isFalse();
  }

  /** The atomic call as an older host would have sent it, to be saved at once under its key. */
  static Call asPlain(Call call) {
    return call.toBuilder()
        .setOrigin(call.getOrigin().toBuilder().clearTransaction().clearAge().clearHasChainedKeys())
        .build();
  }

  /**
   * During the task, callees save each call at once, as if older hosts had sent it. The calls pass
   * for independent ones, or callees that know the second format would refuse them.
   */
  static void withOlderCallers(
      Workbench bench, BiConsumer<Call, ObjectOrigin.Builder> change, Runnable task) {
    SimNetwork network = bench.cluster.network;
    SimNetwork.Forger before = network.forger;
    leave(bench);
    network.forger =
        (from, to, message) -> {
          if (message instanceof Call call && call.getOrigin().hasTransaction()) {
            Call.Builder plain = asPlain(call).toBuilder();
            change.accept(call, plain.getOriginBuilder());
            plain.getOriginBuilder().setIsIndependent(true);
            return before.replace(from, to, plain.build());
          }
          return before.replace(from, to, message);
        };
    task.run();
    network.forger = before;
  }

  static void withOlderCallers(Workbench bench, Runnable task) {
    withOlderCallers(bench, (_, _) -> {}, task);
  }
}
