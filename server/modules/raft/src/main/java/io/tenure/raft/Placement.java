package io.tenure.raft;

import io.tenure.wire.Timeouts;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the cluster map says about one group. Members and learners are named by their nodes.
 *
 * @param members the wanted voters. The first is home, which should lead; the order also ranks them
 *     for elections.
 * @param founded whether some replica has led before
 * @param revision rises each time the members change
 * @param learners are sent the log too, but are not voters and count for nothing
 * @param leaving the member that a move is replacing, or empty. It may be a learner too.
 * @param numbers by node, the number of its replica, which is part of its {@link ReplicaId}. A
 *     founder may be left out.
 * @param lastNumber the highest that any replica of the group has had
 * @param roundedTerm a term that the group has reached, which shows its last vouch
 * @param timeouts a replica goes by those that it started with
 */
public record Placement(
    int group,
    List<String> members,
    boolean founded,
    long revision,
    List<String> learners,
    String leaving,
    Map<String, Integer> numbers,
    int lastNumber,
    long roundedTerm,
    Timeouts timeouts) {
  public Placement {
    members = List.copyOf(members);
    learners = List.copyOf(learners);
    numbers = Map.copyOf(numbers);
  }

  /** A group that has had no vouch, and in which no learner is also on its way out as a member. */
  public Placement(
      int group,
      List<String> members,
      boolean founded,
      long revision,
      List<String> learners,
      Map<String, Integer> numbers,
      int lastNumber,
      Timeouts timeouts) {
    this(group, members, founded, revision, learners, "", numbers, lastNumber, 0, timeouts);
  }

  /** A group that still has its founders, and no learners. */
  public Placement(int group, List<String> members, boolean founded, long revision) {
    this(group, members, founded, revision, List.of(), Map.of(), 0, Timeouts.DEFAULT);
  }

  ReplicaId replicaOn(String node) {
    return new ReplicaId(node, numbers.getOrDefault(node, 0));
  }

  public List<ReplicaId> wantedVoters() {
    return members.stream().map(this::replicaOn).toList();
  }

  /** Every replica that the map knows of, including any that is on its way out. */
  public List<ReplicaId> replicas() {
    return Stream.concat(members.stream(), numbers.keySet().stream()).map(this::replicaOn).toList();
  }

  /** The replicas that may be voters. That includes one that is on its way out. */
  public List<ReplicaId> possibleVoters() {
    return replicas().stream()
        .filter(replica -> !isLearner(replica) || replica.node().equals(leaving))
        .distinct()
        .toList();
  }

  /** Whether the map wants it as a learner only. */
  public boolean isLearner(ReplicaId replica) {
    return learners.contains(replica.node()) && !members.contains(replica.node());
  }

  public boolean hasRetired(ReplicaId replica) {
    return replica.number() <= lastNumber && !isListed(replica);
  }

  private boolean isListed(ReplicaId replica) {
    String node = replica.node();
    return (numbers.containsKey(node) || members.contains(node)) && replicaOn(node).equals(replica);
  }

  /** Lower goes first. A node that is on its way out comes last. */
  int rank(String node) {
    return members.contains(node) ? members.indexOf(node) : members.size();
  }

  /** The later word of the two. A group that was founded stays so. */
  Placement updatedBy(Placement other) {
    Placement newer = other.revision >= revision ? other : this;
    return new Placement(
        group,
        newer.members,
        founded || other.founded,
        newer.revision,
        newer.learners,
        newer.leaving,
        newer.numbers,
        newer.lastNumber,
        Math.max(roundedTerm, other.roundedTerm),
        other.timeouts);
  }
}
