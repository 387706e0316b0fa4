package io.tenure.simulation;

import io.tenure.wire.Call;
import io.tenure.wire.ObjectOrigin;
import java.util.function.BiConsumer;

/** For tests of work that 0af4bc01 has begun, which saved each call at once. */
final class FirstFormat {
  private FirstFormat() {}

  /** The atomic call as an older host would have sent it, to be saved at once under its key. */
  private static Call asPlain(Call call) {
    return call.toBuilder()
        .setOrigin(call.getOrigin().toBuilder().clearTransaction().clearAge().clearHasChainedKeys())
        .build();
  }

  /**
   * During the task, callees save each call at once, as if older hosts had sent it. The calls pass
   * for independent ones, since no others are saved at once.
   */
  static void withOlderCallers(
      Workbench bench, BiConsumer<Call, ObjectOrigin.Builder> change, Runnable task) {
    SimNetwork network = bench.cluster.network;
    SimNetwork.Forger before = network.forger;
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
