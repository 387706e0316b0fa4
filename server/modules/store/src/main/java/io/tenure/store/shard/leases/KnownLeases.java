package io.tenure.store.shard.leases;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.wire.Command;
import io.tenure.wire.KnownLease;
import io.tenure.wire.Operations.Step;
import java.util.List;

/**
 * Lets one read of a lease serve all replicas. A lease that is claimed or released has mostly been
 * idle, and is in no cache. The leader has to read it anyway, and logs it beside the batch.
 */
public final class KnownLeases {
  /** Larger ones are rare, and thousands of them would make an entry too large. */
  private static final int LARGEST_BYTES = 512;

  private KnownLeases() {}

  public static void addTo(
      Command.Builder command, List<Step> steps, Leases leases, long appliedIndex) {
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      if (!step.isCommit() && (step.other().hasClaim() || step.other().hasRelease())) {
        byte[] stored = leases.keepStored(step.object());
        if (stored.length <= LARGEST_BYTES) {
          KnownLease.Builder known = KnownLease.newBuilder().setOperation(i);
          command.addKnownLeases(known.setStored(UnsafeByteOperations.unsafeWrap(stored)));
          command.setKnownAtIndex(appliedIndex);
        }
      }
    }
  }

  public static void takeFrom(Command command, List<Step> steps, Leases leases) {
    for (int i = 0; i < command.getKnownLeasesCount(); i++) {
      KnownLease known = command.getKnownLeases(i);
      String object = steps.get(known.getOperation()).object();
      var _ = leases.keepStored(object, known.getStored().toByteArray(), command.getKnownAtIndex());
    }
  }
}
