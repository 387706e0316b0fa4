package io.tenure.host.rooms;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.host.outbox.Backoff;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.loop.Pacer;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Limits;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.IdSecret;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an object's hook of its sockets. The hook has at most one turn under way, and what happens
 * meanwhile goes into the next, so a storm of joins cannot crowd out calls.
 *
 * <p>There are three kinds of turn. The {@link First} may not call, so nothing has to overtake it.
 * A {@link Batch} may do only what can be rolled back, so one that fails leaves no trace. Each of
 * its ids is then a {@link Single}, which has a key, retries and a dead letter, as a message has.
 */
public final class PresenceHook {
  private static final Logger log = LoggerFactory.getLogger(PresenceHook.class);

  /** So that a hook which writes for each id stays well within a turn's limits. */
  private static final int MOST_PER_BATCH = 1000;

  private static final int CROWD = 100;

  /** As for an effect. */
  private static final int MOST_THROWS = 5;

  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(250);
  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(1);
  private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(30);

  private static final Outcome.Failed CALLS_IN_FIRST =
      new Outcome.Failed(
          "onPresence may not call another object in a first change, so this object runs no code."
              + " Use send in place of call there, or skip the call if the change is the first");

  private static final Outcome NEEDS_SINGLES = new Outcome.Failed("it is told one id at a time");

  private final RoomOwner activation;
  private final Context context;
  private final Pacer pacer;
  private final SocketRoll roll = new SocketRoll();
  private final SavedChanges saved;
  private final First first;

  /** The ids that have a single. It is in one of the queues, or pauses, or is being told. */
  private final Set<String> singled = new HashSet<>();

  private final Queue<Single> untried = new ArrayDeque<>();
  private final Queue<Single> retries = new ArrayDeque<>();

  /** The one that is queued, or that has to be queued again. Null if there is none. */
  private Telling current;

  private boolean isQueued;
  private boolean isBatchUnsaved;
  private long lastNumber;

  /** The first change is due at once: whatever the object has stored of its sockets is stale. */
  public PresenceHook(RoomOwner activation) {
    this.activation = activation;
    this.context = activation.tenancy().context();
    this.pacer = new Pacer(context.loop(), PAUSE, this::tell);
    this.saved = new SavedChanges(activation);
    this.first = new First();
    this.current = first;
  }

  boolean isEmpty() {
    boolean isIdle = current == null && !roll.hasNews() && singled.isEmpty() && !saved.isBusy();
    return !roll.hasSockets() && (isIdle || first.isBarred);
  }

  /** Returns how many sockets the lane has now. */
  int reported(Address lane, PresenceReport report) {
    pacer.request();
    return roll.reported(lane, report);
  }

  /** Until this is false, no other code may run. */
  public boolean isFirstDue() {
    return first.equals(current);
  }

  /** What every call gets instead of running, if the first change can never take effect. */
  public Optional<Outcome.Failed> refusal() {
    return first.isBarred ? Optional.of(CALLS_IN_FIRST) : Optional.empty();
  }

  /** Tells a dead letter's change again, unless a later one has made that needless. */
  public void resend(Turn turn, DeadLetter letter) {
    var change = PresenceChange.in(letter.getItem().getJson());
    if (change.isFirst()) {
      if (first.hasFailed) {
        // Only a new activation can have its first change come before all other code.
        context.loop().execute(activation::retire);
      }
    } else if (!roll.isOvertaken(change) && !isBeingTold(change.ids().getFirst())) {
      var single = new Single(change);
      single.isSaved = true;
      saved.save(turn, single.number, letter);
      add(single);
      pacer.request();
    }
  }

  private boolean isBeingTold(String id) {
    return singled.contains(id) || (current != null && current.change.ids().contains(id));
  }

  void tell() {
    if (isQueued || first.isBarred || activation.isClosed()) {
      return;
    }
    Telling telling = current != null ? current : next();
    if (telling != null) {
      current = telling;
      isQueued = true;
      telling.arguments = telling.change.asArguments(roll.countAfter(telling.change));
      Call.Builder call = Call.newBuilder().setMethod(ObjectType.PRESENCE_HOOK);
      activation.enqueue(
          call.setObject(activation.object()).build(), telling, _ -> replied(telling));
    }
  }

  /** Retries come last, since each may hold the object until a call has timed out. */
  private Telling next() {
    for (Single single; (single = untried.poll()) != null; ) {
      if (single.isSaved || roll.isTrue(single.change)) {
        return single;
      }
      singled.remove(single.id);
    }
    if (!isBatchUnsaved && singled.size() < Limits.OUTBOX_ITEMS) {
      PresenceChange news = roll.takeNews(MOST_PER_BATCH, singled::contains);
      if (!news.ids().isEmpty()) {
        return new Batch(news);
      }
    }
    return retries.poll();
  }

  private void add(Single single) {
    singled.add(single.id);
    untried.add(single);
  }

  /** The next turn need not wait until this one is saved. */
  private void moveOn() {
    current = null;
    isQueued = false;
    context.loop().execute(this::tell);
  }

  private void replied(Telling telling) {
    if (telling.equals(current)) {
      isQueued = false;
      pacer.restFor(PAUSE_AFTER_REFUSAL);
    } else {
      telling.afterCommit();
    }
    pacer.request();
  }

  /** Unless its turn {@linkplain #moveOn moves on}, it keeps its place and is queued again. */
  private abstract class Telling implements TurnPlan {
    final PresenceChange change;

    /** No other owner tells it again, so only this one has to remember that. */
    private final boolean hasNewIds =
        IdSecret.hasNewHalf(activation.tenancy().context().layout().map());

    ByteString arguments = ByteString.EMPTY;

    Telling(PresenceChange change) {
      this.change = change;
    }

    abstract void afterCommit();

    @Override
    public Reply.Builder prepare(Turn turn) {
      return null;
    }

    @Override
    public Arguments arguments() {
      return new Arguments(arguments, /* fromQuery= */ false);
    }

    /** Only independent calls need one. */
    @Override
    public String callKey() {
      return "";
    }

    @Override
    public boolean hasNewIds(boolean ifUndecided) {
      return hasNewIds;
    }

    @Override
    public boolean hasChainedKeys() {
      return true;
    }
  }

  /** It is not tried again after a throw, because the object's calls are waiting for it. */
  private final class First extends Telling {
    boolean isBarred;
    boolean hasFailed;

    First() {
      super(PresenceChange.FIRST);
    }

    @Override
    public boolean precedesAllCode() {
      return true;
    }

    @Override
    public OutboxAllowance outboxAllowance() {
      return OutboxAllowance.FIRST_PRESENCE;
    }

    /** The callee might be waiting for this object, and one of the two would have to give way. */
    @Override
    public Outcome refusalOfCalls() {
      return CALLS_IN_FIRST;
    }

    @Override
    public void record(Turn turn, Outcome outcome, Reply.Builder reply) {
      if (outcome.equals(CALLS_IN_FIRST)) {
        isBarred = true;
        log.error("{}: {}", activation.printableName(), CALLS_IN_FIRST.detail());
        return;
      }
      hasFailed = !(outcome instanceof Outcome.Returned);
      if (hasFailed) {
        saved.save(turn, 0, arguments, outcome);
        saved.giveUp(0);
      }
      moveOn();
    }

    @Override
    void afterCommit() {
      saved.giveUpThoseOfEarlierOwners();
    }
  }

  private final class Batch extends Telling {
    Batch(PresenceChange change) {
      super(change);
    }

    @Override
    public Outcome refusalOfIndependentCalls() {
      return NEEDS_SINGLES;
    }

    @Override
    public void record(Turn turn, Outcome outcome, Reply.Builder reply) {
      end(outcome);
    }

    @Override
    public void cutShort(Turn turn, Outcome.Unavailable why) {
      end(why);
    }

    private void end(Outcome outcome) {
      if (outcome instanceof Outcome.Returned) {
        roll.tookEffect(change);
      } else {
        change.oneByOne().forEach(one -> add(new Single(one)));
        if (outcome.equals(NEEDS_SINGLES) && untried.size() >= CROWD) {
          log.warn(
              "{} hears of {} sockets one at a time, because its onPresence calls independently."
                  + " A hook that sends a message instead hears of them together",
              activation.printableName(),
              untried.size());
        }
      }
      isBatchUnsaved = true;
      moveOn();
    }

    @Override
    void afterCommit() {
      isBatchUnsaved = false;
    }
  }

  /** One socket's join or leave. Other sockets' changes pass it while it pauses. */
  private final class Single extends Telling {
    final String id;
    final long number = ++lastNumber;
    boolean isSaved;

    private final Backoff backoff = new Backoff(context, FIRST_BACKOFF, LONGEST_BACKOFF);
    private int throwsLeft = MOST_THROWS;
    private boolean isOver;

    Single(PresenceChange change) {
      super(change);
      this.id = change.ids().getFirst();
    }

    @Override
    public String callKey() {
      return "presence %s %s".formatted(activation.epoch(), number);
    }

    @Override
    public boolean isOverAfter(Outcome outcome) {
      return isOver;
    }

    @Override
    public void record(Turn turn, Outcome outcome, Reply.Builder reply) {
      if (outcome instanceof Outcome.Returned) {
        if (isSaved) {
          saved.remove(turn, number);
        }
        roll.tookEffect(change);
        end();
      } else {
        save(turn, outcome);
        // Each stop earns a strike, so retries would end in a quarantine.
        if (--throwsLeft == 0 || outcome instanceof Outcome.Harmed) {
          saved.giveUp(number);
          end();
        }
      }
      moveOn();
    }

    /** After a timeout others may pass. A full outbox would hold them up just the same. */
    @Override
    public void cutShort(Turn turn, Outcome.Unavailable why) {
      if (why.hasCalledOut()) {
        save(turn, why);
        moveOn();
      }
    }

    private void save(Turn turn, Outcome failure) {
      isSaved = true;
      saved.save(turn, number, arguments, failure);
    }

    private void end() {
      isOver = true;
      singled.remove(id);
    }

    @Override
    void afterCommit() {
      if (!isOver) {
        backoff.pauseBefore(
            () -> {
              retries.add(this);
              tell();
            });
      }
    }
  }
}
