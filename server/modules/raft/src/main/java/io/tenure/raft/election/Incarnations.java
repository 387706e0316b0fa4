package io.tenure.raft.election;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.raft.Placement;
import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Incarnation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Keeps a process that has been replaced from voting again, also after its peers have restarted.
 *
 * <p>A store that freezes may be started elsewhere under its id, and wake later. It passed its
 * {@link RestartGate} long ago, and knows nothing of what its successor has promised. So each start
 * of a replica is an <em>incarnation</em> with a number above those before it, and every message
 * names the newest that its sender knows of each replica. This is the <em>crash vector</em> of
 * Michael and others, "Recovering Shared Objects Without Stable Storage" (2017). Nothing is kept on
 * disk, where it could be rolled back: a replica learns it again from the answers that open its
 * gate.
 *
 * <ol>
 *   <li>Only the newest incarnation of a peer is heeded.
 *   <li>A replica that hears of a newer incarnation of itself takes a number above that one, and
 *       goes through its gate again. It is then no different from one that restarts on an old disk.
 *   <li>A gate counts answers only if they agree on the incarnations of the voters.
 *   <li>A peer's incarnation is not replaced by one that passed its gate before this replica's
 *       present start. That one is superseded in turn.
 * </ol>
 *
 * <p>{@code testing/models/incarnations.pml} checks these rules. Only the raft loop may call this
 * class, except for {@link #header}. It does no I/O and reads no clock.
 */
public final class Incarnations {
  /** What to do about a message. */
  public enum Verdict {
    HEED,
    /** Drop it, and tell the sender. */
    SENDER_SUPERSEDED,
    /** Drop it, and start again. */
    RECEIVER_SUPERSEDED,
    /** Drop it, since its header cannot be read. */
    DAMAGED
  }

  /** The low bits of a number are random, so that two processes do not take the same one. */
  private static final int RANDOM_BITS = 20;

  /** A group has a handful of replicas, and decoding takes many times the bytes. */
  private static final int MOST_HEADER_BYTES = 64 << 10;

  private final ReplicaId self;
  private final RandomGenerator random;
  private final Map<ReplicaId, Long> newest = new TreeMap<>();
  private final Map<ReplicaId, Long> heeded = new HashMap<>();
  private final Set<ReplicaId> knownAtGate = new HashSet<>();

  /** The last header of each peer that was heeded, since which nothing has changed. */
  private final Map<ReplicaId, ByteString> unchanged = new HashMap<>();

  private long highestOfSelf;
  private volatile ByteString header = ByteString.EMPTY;

  public Incarnations(ReplicaId self, RandomGenerator random) {
    this.self = self;
    this.random = random;
  }

  /**
   * Begins a new incarnation, whose gate is shut.
   *
   * @param nowMillis only a first guess at a number that is high enough. A wrong clock costs one
   *     more round of probes.
   */
  public void begin(long nowMillis) {
    // What its peers have promised to an earlier start ended with that one, as in a restart.
    heeded.clear();
    unchanged.clear();
    takeHigherNumber(nowMillis);
  }

  private void takeHigherNumber(long nowMillis) {
    long count = Math.max(nowMillis, (highestOfSelf >> RANDOM_BITS) + 1);
    highestOfSelf = (count << RANDOM_BITS) | random.nextInt(1 << RANDOM_BITS);
    newest.put(self, highestOfSelf);
    knownAtGate.clear();
    changed();
  }

  public void gateOpened() {
    knownAtGate.addAll(newest.keySet());
    changed();
  }

  /** What every message carries. Any thread may ask. */
  public ByteString header() {
    return header;
  }

  /** The newest incarnation that this replica knows of each, itself included. */
  public Map<ReplicaId, Long> newest() {
    return Map.copyOf(newest);
  }

  /** Learns from a message's header. An earlier version sends none, and is always heeded. */
  public Verdict receive(ReplicaId sender, ByteString theirHeader, Placement placement) {
    if (theirHeader.isEmpty() || theirHeader.equals(unchanged.get(sender))) {
      return Verdict.HEED;
    }
    List<Incarnation> theirs = decode(theirHeader);
    if (theirs.isEmpty()) {
      return Verdict.DAMAGED;
    }
    Map<ReplicaId, Long> numbers = numbersIn(theirs);
    numbers.forEach(this::learn);
    newest.keySet().removeIf(replica -> !replica.equals(self) && placement.hasRetired(replica));
    long number = numbers.getOrDefault(sender, 0L);
    if (isStranger(sender, number, theirs) && !placement.isLearner(self)) {
      learn(sender, number + 1);
    }
    changed();
    if (highestOfSelf > newest.get(self)) {
      if (isPastGate()) {
        return Verdict.RECEIVER_SUPERSEDED;
      }
      takeHigherNumber(0);
    }
    if (number < newest.getOrDefault(sender, 0L)) {
      return Verdict.SENDER_SUPERSEDED;
    }
    heeded.put(sender, number);
    unchanged.put(sender, theirHeader);
    return Verdict.HEED;
  }

  /** Empty if the bytes are no header. */
  static List<Incarnation> decode(ByteString header) {
    try {
      return header.size() > MOST_HEADER_BYTES
          ? List.of()
          : RaftMessage.Incarnations.parseFrom(header).getNewestList();
    } catch (InvalidProtocolBufferException _) {
      return List.of();
    }
  }

  static Map<ReplicaId, Long> numbersIn(List<Incarnation> header) {
    return header.stream()
        .collect(toMap(it -> ReplicaId.parse(it.getReplica()), Incarnation::getNumber, Math::max));
  }

  private void learn(ReplicaId replica, long number) {
    if (replica.equals(self)) {
      highestOfSelf = Math.max(highestOfSelf, number);
    } else if (number > newest.getOrDefault(replica, 0L)) {
      newest.put(replica, number);
      knownAtGate.remove(replica);
    }
  }

  /**
   * Whether it is another incarnation than the one heeded so far, and may have run beside that one.
   * It then lacks what that one has promised to this replica, even if its number is higher.
   */
  private boolean isStranger(ReplicaId sender, long number, List<Incarnation> theirs) {
    return isPastGate()
        && heeded.getOrDefault(sender, number) != number
        && theirs.contains(describe(sender, number, true))
        && !theirs.contains(describe(self, newest.get(self), true));
  }

  private boolean isPastGate() {
    return knownAtGate.contains(self);
  }

  private void changed() {
    List<Incarnation> all =
        newest.entrySet().stream()
            .map(it -> describe(it.getKey(), it.getValue(), knownAtGate.contains(it.getKey())))
            .toList();
    ByteString next =
        RaftMessage.Incarnations.newBuilder().addAllNewest(all).build().toByteString();
    if (!next.equals(header)) {
      header = next;
      unchanged.clear();
    }
  }

  private static Incarnation describe(ReplicaId replica, long number, boolean isKnownAtGate) {
    return Incarnation.newBuilder()
        .setReplica(replica.toString())
        .setNumber(number)
        .setKnownAtGate(isKnownAtGate)
        .build();
  }
}
