package io.tenure.schedules.fault;

import java.util.Locale;

/** Once one disk of a group has forgotten, when another of the same group may. */
public enum DiskRule {
  /** Whenever some other voter still has every write. This is what the guarantees assume. */
  GOOD_COPY,

  /** When the first has been refilled or replaced. */
  REFILLED,

  /** As soon as the group has committed a new entry, and so has its whole log on two disks. */
  COMMITTED,

  /** At once. Writes can then be lost, and the checks should say so. */
  NONE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
