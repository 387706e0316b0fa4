package io.tenure.host.rooms;

import io.tenure.host.calls.CallHistory;
import io.tenure.host.calls.CallingTurn;
import io.tenure.loop.Pacer;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Every socket's id, for an object with a presence hook. The hook has at most one turn under way,
 * and what happens meanwhile goes into the next, so a storm of joins cannot crowd out calls.
 *
 * <p>A change whose turn fails is told again in parts. Only an id for which the hook throws alone,
 * or is stopped alone, is lost. A call's timeout loses nothing.
 */
public final class PresenceHook {
  /** So that a hook which writes for each id stays well within a turn's limits. */
  private static final int MOST_PER_TURN = 1000;

  /** How a turn ends before its first independent call, if its change {@link #isTooLarge}. */
  public static final Outcome TOO_LARGE = new Outcome.Failed("the change is told in parts");

  /** With fewer, a hook on a slow cluster could not keep up with any crowd. */
  private static final int LEAST_SAFE_SIZE = 4;

  private static final Duration SAFE_TIME = Duration.ofSeconds(5);
  private static final int SAFE_CALLS = CallJournal.MAX_CALLS / 2;

  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Duration LONG_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(30);

  private final RoomOwner activation;

  private final Pacer pacer;
  private final Map<Address, Set<String>> lanes = new HashMap<>();

  /** Not yet told. No id is in both. */
  private final SequencedSet<String> joined = new LinkedHashSet<>();

  private final SequencedSet<String> left = new LinkedHashSet<>();

  /** Ids whose turns have timed out alone. Each is tried again when nothing else is to be told. */
  private final SequencedSet<String> slowJoins = new LinkedHashSet<>();

  private final SequencedSet<String> slowLeaves = new LinkedHashSet<>();

  /** The change that is being told, and then the other parts of the one that it was split from. */
  private final Deque<PresenceChange> due = new ArrayDeque<>(List.of(PresenceChange.FIRST));

  /** Null unless a turn for those ids has made an independent call. */
  private CallHistory history;

  /** How the change's turn has ended, until its reply comes. Null if it has had none. */
  private Outcome outcome;

  /** Most hooks do other work for a join than for a leave. */
  private int safeJoins = LEAST_SAFE_SIZE;

  private int safeLeaves = LEAST_SAFE_SIZE;
  private long backoffNanos = LONG_PAUSE.toNanos();
  private boolean isBackingOff;
  private boolean prefersSlowJoin;
  private boolean isTellingFirst = true;

  /** The change has to be told again, since its host would not run it. The first begins so. */
  private boolean isRefused = true;

  private boolean awaitsUpgrade;
  private boolean isQueued;
  private boolean isInLongPause;
  private int count;

  /** The first change is due at once: whatever the object has stored of its sockets is stale. */
  public PresenceHook(RoomOwner activation) {
    this.activation = activation;

    this.pacer = new Pacer(activation.tenancy().context().loop(), PAUSE, this::tell);
  }

  boolean isEmpty() {
    return lanes.isEmpty() && left.isEmpty() && slowLeaves.isEmpty() && due.isEmpty();
  }

  /** Returns how many sockets the lane has now. */
  int reported(Address lane, PresenceReport report) {
    Set<String> here = lanes.computeIfAbsent(lane, _ -> new LinkedHashSet<>());
    List<String> gone = new ArrayList<>(report.getLeftList());
    if (report.getWhole()) {
      Set<String> staying = new HashSet<>(report.getJoinedList());
      here.stream().filter(id -> !staying.contains(id)).forEach(gone::add);
    }
    for (String id : gone) {
      if (here.remove(id) && !joined.remove(id) && !slowJoins.remove(id)) {
        left.add(id);
      }
    }
    for (String id : report.getJoinedList()) {
      if (SocketIds.isWellFormed(id)
          && here.add(id)
          && !left.remove(id)
          && !slowLeaves.remove(id)) {
        joined.add(id);
      }
    }
    if (here.isEmpty()) {
      lanes.remove(lane);
    }
    pacer.request();
    return here.size();
  }

  void tell() {
    if (due.isEmpty()) {
      nextChange().ifPresent(due::add);
    }
    if (!due.isEmpty() && !isQueued && !activation.isClosed()) {
      isQueued = true;
      Call call =
          Call.newBuilder()
              .setObject(activation.object())
              .setMethod(ObjectType.PRESENCE_HOOK)
              .setArguments(due.getFirst().asArguments(count))
              .build();
      activation.enqueueHook(call, this::ended);
    }
  }

  /** What the change's turn has to follow, if earlier ones have made independent calls. */
  public Optional<CallHistory> history() {
    return Optional.ofNullable(history);
  }

  public boolean isTellingFirst() {
    return isTellingFirst;
  }

  /** Whether the first change has not had its turn yet, or needs another. */
  public boolean isFirstDue() {
    return isTellingFirst && isRefused;
  }

  /** The change's turn says this at once, since its reply may wait while further turns run. */
  public void setRefused(boolean isRefused) {
    this.isRefused = isRefused;
  }

  /** Whether its last turn was given up at a call that has to wait for the cluster's upgrade. */
  public boolean awaitsUpgrade() {
    return awaitsUpgrade;
  }

  /** The calls are null unless the turn has made any. */
  public void turnEnded(Outcome ending, CallingTurn calls) {
    outcome = ending;
    isRefused = ending instanceof Outcome.Unavailable(_, boolean hasCalledOut, _) && !hasCalledOut;
    awaitsUpgrade = ending.equals(CallingTurn.AWAITS_UPGRADE);
    // No other code may run until the first change has been told.
    isRefused |= isTellingFirst && ending instanceof Outcome.Unavailable;
    if (calls != null && (history != null || !isOver())) {
      history = calls.history(isOver());
    }
    if (calls != null && calls.callsIndependently() && ending instanceof Outcome.Returned) {
      learnSafeSizeFrom(calls);
    }
  }

  /**
   * Whether the change might fail by its size alone. It is then split before its turn does what
   * cannot be undone.
   */
  public boolean isTooLarge() {
    // Joins and leaves share one turn's limits, so their fractions of the safe sizes add up.
    PresenceChange change = due.getFirst();
    return change.joined().size() * safeLeaves + change.left().size() * safeJoins
        > safeJoins * safeLeaves;
  }

  private void learnSafeSizeFrom(CallingTurn calls) {
    long nanos = calls.nanosSinceFirstCall();
    int made = Math.max(calls.journal().answeredCalls(), calls.writingCalls());
    double room =
        Math.min(
            (double) SAFE_CALLS / Math.max(made, 1),
            (double) SAFE_TIME.toNanos() / Math.max(nanos, 1));
    safeJoins = safeSize(due.getFirst().joined(), room, safeJoins);
    safeLeaves = safeSize(due.getFirst().left(), room, safeLeaves);
  }

  private static int safeSize(List<String> told, double factor, int before) {
    return told.isEmpty()
        ? before
        : Math.clamp((long) (told.size() * factor), LEAST_SAFE_SIZE, MOST_PER_TURN);
  }

  private boolean isOver() {
    return switch (outcome) {
      case null -> true;
      case Outcome.Returned _ -> true;
      case Outcome.Unavailable _ -> false;
      default -> due.getFirst().size() <= 1;
    };
  }

  private void ended(Reply.Builder reply) {
    isQueued = false;
    // A reply without an epoch comes from no turn: the change was turned away before that.
    isRefused |= reply.getEpoch() == 0 || reply.getStatus() == Status.OVERLOADED;
    boolean hasTimedOut = reply.getStatus() == Status.CALLEE_TIMED_OUT;
    // Only the very same change is certain to repeat the independent calls that it has made.
    boolean isToldAgain = isRefused || (hasTimedOut && history != null);
    if (!isToldAgain) {
      moveOn();
    }
    outcome = null;
    if (reply.getStatus() == Status.POSTPONED || awaitsUpgrade || (isToldAgain && hasTimedOut)) {
      tellAfterLongPause();
    } else {
      pacer.request();
    }
  }

  private void moveOn() {
    boolean isOver = isOver();
    PresenceChange change = due.removeFirst();
    isTellingFirst = false;
    if (isOver) {
      count = change.countAfter(count);
    } else if (outcome.equals(TOO_LARGE)) {
      int leaves = change.left().size();
      int size = leaves > 0 ? Math.min(leaves, safeLeaves) : safeJoins;
      due.addFirst(change.part(size, change.size()));
      due.addFirst(change.part(0, size));
    } else if (change.size() > 1) {
      // Each stop earns a strike, so halving would end in a long quarantine.
      int most = outcome instanceof Outcome.Harmed ? 1 : Math.ceilDiv(change.size(), 2);
      change.inPartsOf(most).reversed().forEach(due::addFirst);
    } else {
      setAside(change.joined(), slowJoins, left);
      setAside(change.left(), slowLeaves, joined);
      backOff();
    }
    history = history == null || due.isEmpty() ? null : history.forAnotherTurn();
    if (slowJoins.isEmpty() && slowLeaves.isEmpty()) {
      backoffNanos = LONG_PAUSE.toNanos();
    }
  }

  private void backOff() {
    if (!isBackingOff) {
      isBackingOff = true;
      Runnable again =
          () -> {
            isBackingOff = false;
            tell();
          };
      activation.tenancy().context().loop().after(backoffNanos, again);
      backoffNanos = Math.min(2 * backoffNanos, LONGEST_BACKOFF.toNanos());
    }
  }

  private void tellAfterLongPause() {
    if (!isInLongPause) {
      isInLongPause = true;
      Runnable again =
          () -> {
            isInLongPause = false;
            tell();
          };
      activation.tenancy().context().loop().after(LONG_PAUSE.toNanos(), again);
    }
  }

  /** An id that has done the opposite meanwhile needs no telling. */
  private static void setAside(List<String> ids, Set<String> slow, Set<String> opposite) {
    for (String id : ids) {
      if (!opposite.remove(id)) {
        slow.add(id);
      }
    }
  }

  private Optional<PresenceChange> nextChange() {
    List<String> leaves = take(left, MOST_PER_TURN);
    List<String> joins = take(joined, MOST_PER_TURN - leaves.size());
    if (leaves.isEmpty() && joins.isEmpty() && !isBackingOff) {
      prefersSlowJoin = !prefersSlowJoin;
      leaves = take(slowLeaves, prefersSlowJoin && !slowJoins.isEmpty() ? 0 : 1);
      joins = take(slowJoins, 1 - leaves.size());
    }
    return Optional.of(new PresenceChange(false, joins, leaves)).filter(it -> it.size() > 0);
  }

  private static List<String> take(SequencedSet<String> ids, int most) {
    List<String> taken = new ArrayList<>();
    while (taken.size() < most && !ids.isEmpty()) {
      taken.add(ids.removeFirst());
    }
    return taken;
  }
}
