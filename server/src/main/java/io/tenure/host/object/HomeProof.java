package io.tenure.host.object;

import io.tenure.cluster.Homes;
import io.tenure.host.HostContext;
import io.tenure.host.lease.Tenancy;
import java.util.function.BooleanSupplier;

/**
 * Asks the directory whether an object that was never written belongs in its tenancy's shard. Any
 * shard grants a lease on any name, and a peer that has been broken into can name the wrong one. An
 * instance there would be a second copy. A lease that has been written under needs no such proof.
 */
final class HomeProof {
  private final Activation activation;
  private final Tenancy tenancy;
  private boolean isAsking;
  private boolean isProved;

  HomeProof(Activation activation) {
    this.activation = activation;
    this.tenancy = activation.tenancy;
    this.isProved =
        tenancy.shared.context().layout().generatedHome(activation.object) == tenancy.shard();
  }

  boolean isProved() {
    return isProved;
  }

  /** Later it advances the activation, or turns its calls away and gives up the lease. */
  void seek() {
    if (isAsking) {
      return;
    }
    isAsking = true;
    HostContext shared = tenancy.shared;
    var homes = new Homes(shared.context(), shared.asker(), "host");
    BooleanSupplier wanted = () -> !activation.isClosed();
    homes.confirmInDirectory(activation.object, wanted, this::found);
  }

  private void found(int home) {
    isAsking = false;
    isProved = home == tenancy.shard();
    if (isProved) {
      activation.advance();
    } else {
      activation.refuseWaiting(Tenancy.NOT_HERE);
      activation.retire();
    }
  }
}
