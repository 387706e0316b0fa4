package io.tenure.schedules.patch;

import io.tenure.schedules.jvm.JdkHooks;
import java.util.Locale;

/** Bugs that a schedule has to catch. Each is one more patch, so the product has no switch. */
public enum PlantedBug {
  /** A shard goes on granting leases in a share that it has given away. */
  SERVES_GONE_SHARES;

  Patch patch() {
    return Patch.replaceMethod(
        "io/tenure/store/shard/ledger/ShardShares",
        "isGone(",
        Hook.of(JdkHooks.class, "returnFalse"));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
