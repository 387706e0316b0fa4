package io.tenure.admin;

import java.util.List;

/**
 * The body of {@code /v1/admin/status}.
 *
 * @param live false if no coordinator answered. The map is then the asked node's copy, and the rest
 *     is what the other nodes told it
 * @param ok false if some object cannot be served, a replica is stuck or no coordinator answers
 * @param complete false while the coordinator cannot yet tell whether some node is alive
 * @param problems what is wrong, since when and what to do, in words and the worst first
 */
public record Status(
    long mapVersion,
    boolean live,
    boolean ok,
    boolean complete,
    List<String> problems,
    List<Node> nodes,
    List<Group> groups,
    Traffic traffic,
    DeadLetterTotals deadLetters,
    List<JurisdictionStatus> jurisdictions) {
  /** A cluster that is yet to be upgraded from before 0.4.0 sends no jurisdictions. */
  public Status {
    jurisdictions = jurisdictions == null ? List.of() : jurisdictions;
  }

  /**
   * One process.
   *
   * @param state serving, draining, drained or removed
   * @param obstacle why it is not ready, or null
   * @param application a digest of the jars that it serves as a host, or null
   * @param waitMillis those of an edge's calls, or null if none has just ended
   * @param shards those that it serves as a host
   * @param detours how many of its connections go through a third node
   * @param hindrances why its duties cannot be taken off it, if they should be
   */
  public record Node(
      String id,
      String region,
      List<String> roles,
      String address,
      String state,
      boolean alive,
      long silentSeconds,
      String obstacle,
      String application,
      double cores,
      int callsPerSecond,
      Traffic.Waits waitMillis,
      int objects,
      int shards,
      int replicas,
      int leading,
      int detours,
      List<String> hindrances,
      List<Replica> troubledReplicas) {

    boolean is(String word) {
      return state.equals(word);
    }
  }

  /**
   * A replica that could not stand in for a peer just now.
   *
   * @param seconds for how long that has been so
   * @param stuck it is making no progress
   * @param detail what it waits for, and what to do
   */
  public record Replica(
      int group,
      long seconds,
      long leaderlessSeconds,
      boolean lacksOnlyLeader,
      boolean stuck,
      String detail) {}

  /**
   * Three replicas.
   *
   * @param founded whether it has ever had a leader
   * @param leader null if none has reported that it leads
   * @param onlyVoters the two replicas that vote, if the leader says that the third does not; or
   *     null
   * @param leaving the replica that is being replaced, or null
   * @param shares null unless the group is a shard
   * @param jurisdiction null unless it is a shard of one
   */
  public record Group(
      int id,
      String kind,
      String home,
      boolean founded,
      String leader,
      List<String> replicas,
      List<String> onlyVoters,
      String leaving,
      List<String> hosts,
      ShareStatus shares,
      String jurisdiction) {}
}
