package io.tenure.raft.core;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.tenure.raft.ReplicaId;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Who decides for a group. While the voters change, a quorum needs a majority of each of two sets.
 *
 * @param old empty unless they are changing
 */
public record Voters(List<ReplicaId> current, List<ReplicaId> old) {
  public static final Voters NONE = of(List.of());

  public Voters {
    current = List.copyOf(current);
    old = List.copyOf(old);
  }

  public static Voters of(List<ReplicaId> voters) {
    return new Voters(voters, List.of());
  }

  /**
   * The reverse of {@link #toBytes}.
   *
   * @throws IllegalArgumentException if the bytes are anything else
   */
  public static Voters parse(ByteString bytes) {
    String[] sets = bytes.toStringUtf8().split("\n", -1);
    if (sets.length != 2 || sets[0].isEmpty()) {
      throw new IllegalArgumentException("an entry that should name voters does not");
    }
    return new Voters(parseSet(sets[0]), parseSet(sets[1]));
  }

  private static List<ReplicaId> parseSet(String set) {
    return set.isEmpty() ? List.of() : Stream.of(set.split(" ", -1)).map(ReplicaId::parse).toList();
  }

  /** A line for each set. No node's id has a space in it. */
  public ByteString toBytes() {
    return ByteString.copyFromUtf8(lineOf(current) + "\n" + lineOf(old));
  }

  private static String lineOf(List<ReplicaId> set) {
    return set.stream().map(ReplicaId::toString).collect(joining(" "));
  }

  public boolean areChanging() {
    return !old.isEmpty();
  }

  public boolean include(ReplicaId replica) {
    return current.contains(replica) || old.contains(replica);
  }

  /** Whether they are changing, and this replica is in only one of the two sets. */
  public boolean includePartly(ReplicaId replica) {
    return areChanging() && current.contains(replica) != old.contains(replica);
  }

  public List<ReplicaId> all() {
    return Stream.concat(current.stream(), old.stream()).distinct().toList();
  }

  boolean haveQuorumOf(Predicate<ReplicaId> agrees) {
    return reachedByQuorum(voter -> agrees.test(voter) ? 1 : 0) == 1;
  }

  /** The highest number that every member of some quorum has reached. */
  long reachedByQuorum(ToLongFunction<ReplicaId> reached) {
    long byCurrent = reachedByMajority(current, reached);
    return areChanging() ? Math.min(byCurrent, reachedByMajority(old, reached)) : byCurrent;
  }

  /** This runs for every acknowledgement and the sets are tiny, so it does not sort a copy. */
  private static long reachedByMajority(List<ReplicaId> set, ToLongFunction<ReplicaId> reached) {
    long highest = 0;
    for (int i = 0; i < set.size(); i++) {
      long number = reached.applyAsLong(set.get(i));
      int count = 0;
      for (int j = 0; j < set.size() && number > highest; j++) {
        count += reached.applyAsLong(set.get(j)) >= number ? 1 : 0;
      }
      highest = 2 * count > set.size() ? number : highest;
    }
    return highest;
  }

  @Override
  public String toString() {
    return areChanging() ? old + " to " + current : current.toString();
  }
}
