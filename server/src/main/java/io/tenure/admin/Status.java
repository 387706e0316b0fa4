package io.tenure.admin;

import java.util.List;

/**
 * The body of {@code /v1/admin/status}.
 *
 * @param live false if no coordinator answered, and this is only the asked node's copy of the map
 * @param problems what is wrong, in words
 */
public record Status(
    long mapVersion, boolean live, List<String> problems, List<Node> nodes, List<Group> groups) {

  /**
   * One process.
   *
   * @param state serving, draining, drained or removed
   * @param obstacle why it is not ready, or null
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
      double cores,
      int callsPerSecond,
      int objects,
      int shards,
      int replicas,
      int leading,
      int detours,
      List<String> hindrances) {

    boolean is(String word) {
      return state.equals(word);
    }
  }

  /**
   * Three replicas.
   *
   * @param leader null if none has reported that it leads
   * @param leaving the replica that is being replaced, or null
   */
  public record Group(
      int id,
      String kind,
      String home,
      String leader,
      List<String> replicas,
      String leaving,
      List<String> hosts) {}
}
