package io.tenure.torture.fault;

import io.tenure.torture.cluster.Layout;
import java.util.Locale;

/** The kinds of fault. {@code docs/torture.md} describes each. */
public enum Fault {
  KILL,
  SILENT_KILL,
  KILL_REGION,
  RESTART_ALL,
  FREEZE,
  FREEZE_NEAR_LEASE,
  ISOLATE,
  ISOLATE_REGION,
  ONE_WAY,
  PARTIAL,
  HOST_WITHOUT_STORES,
  HOST_WITHOUT_EDGES,
  NO_DETOUR_TO_STORES,
  NO_DETOUR_TO_EDGES,
  RESET_CONNECTIONS,
  CLOCK_JUMP,
  SLOW_DISK,
  STALLED_DISK,
  FULL_DISK,
  FAILING_DISK,
  CORRUPT_DISK,
  TORN_TAIL,
  EMPTY_DISK,
  CRASH_LOOP,
  POWER_LOSS,
  ROLLBACK,
  TWO_AT_ONCE,
  HOT_FLOOD,
  FLOOD,
  BIG_ROOM,
  LOSE_STORE,
  LOSE_REGION,
  VOUCH,
  ROLLING_RESTART,
  JOIN,
  DRAIN,
  MOVE_AND_FORGET,
  MOVE_SHARES,
  DEPLOY,
  KILL_GATEWAY,
  FREEZE_GATEWAY,
  GATEWAY_WITHOUT_HOSTS,
  GATEWAY_WITHOUT_SITES,
  KILL_SITES,
  /** An operator vouches for an old disk. No promise survives that, and the checks must say so. */
  FALSE_VOUCH;

  public boolean suits(Layout layout) {
    return switch (this) {
      case HOST_WITHOUT_STORES, HOST_WITHOUT_EDGES, NO_DETOUR_TO_STORES, NO_DETOUR_TO_EDGES ->
          layout.hasRolesApart();
      case KILL_GATEWAY, FREEZE_GATEWAY, GATEWAY_WITHOUT_HOSTS, GATEWAY_WITHOUT_SITES, KILL_SITES ->
          layout == Layout.GATEWAYS;
      case LOSE_STORE -> layout == Layout.SPARE;
      default -> true;
    };
  }

  /** These bring clients of their own, and are played only when asked for. */
  boolean bringsCrowd() {
    return this == HOT_FLOOD || this == FLOOD || this == BIG_ROOM;
  }

  /** These are an operator's doing, and are played only when asked for too. */
  boolean isPlanned() {
    return this == ROLLING_RESTART
        || this == JOIN
        || this == DRAIN
        || this == MOVE_SHARES
        || this == DEPLOY;
  }

  /** Each of these starts a further node. */
  boolean bringsNewcomer() {
    return this == JOIN || this == DRAIN || this == MOVE_AND_FORGET;
  }

  /** These may leave a majority of a group's replicas waiting at the restart gate. */
  boolean mayRestartAMajority() {
    return switch (this) {
      case RESTART_ALL, POWER_LOSS, ROLLBACK, VOUCH, TWO_AT_ONCE -> true;
      default -> false;
    };
  }

  /** With a region gone for good, any further fault would go beyond the promises. */
  public boolean endsTheRun() {
    return this == LOSE_REGION || this == VOUCH || this == FALSE_VOUCH;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
