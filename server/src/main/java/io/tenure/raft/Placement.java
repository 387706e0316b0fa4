package io.tenure.raft;

import java.util.List;

/**
 * What the cluster map says about one group.
 *
 * @param members the wanted voters. The first is home, which should lead; the order also ranks them
 *     for elections.
 * @param founded whether some replica has led before
 * @param revision rises each time the members change
 * @param learners are sent the log too, but are not voters and count for nothing
 */
public record Placement(
    int group, List<String> members, boolean founded, long revision, List<String> learners) {
  public Placement {
    members = List.copyOf(members);
    learners = List.copyOf(learners);
  }

  public Placement(int group, List<String> members, boolean founded, long revision) {
    this(group, members, founded, revision, List.of());
  }

  String home() {
    return members.getFirst();
  }

  /** Lower goes first. A node that is on its way out comes last. */
  int rank(String node) {
    return members.contains(node) ? members.indexOf(node) : members.size();
  }

  /** The later word of the two. A group that was founded stays so. */
  Placement updatedBy(Placement other) {
    Placement newer = other.revision >= revision ? other : this;
    return new Placement(
        group, newer.members, founded || other.founded, newer.revision, newer.learners);
  }
}
