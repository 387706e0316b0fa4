package io.tenure.bench.workload;

/** One entry of the schedule. {@code region} is the client's. */
public record Request(
    long dueNanos, int object, Target target, boolean write, int region, int seat) {
  public static final int OVER_HTTP = -1;

  /** What the workload meant the object to be, whatever the cluster has made of it. */
  public enum Target {
    ACTIVE,
    DORMANT,
    NEW
  }
}
