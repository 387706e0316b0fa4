package io.tenure.store.trial;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import io.tenure.wire.Timeouts;
import io.tenure.wire.TrialLease;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps a read of a name that was never written from running beside any other turn of that name.
 *
 * <p>Such a read, a <i>trial</i>, must store nothing and must not choose the name's home, so it
 * cannot take an ordinary lease. Its host takes a trial lease from the group that decides whether
 * the name is in use. While that lasts, no other host gets one, and the name is not put to use.
 *
 * <p>The leases pass through the log, so that the next leader knows them, but each replica keeps
 * them in memory and times them by its own clock. That is why only a leader acts on them, and only
 * by choosing what it proposes. A replica that starts from a table has missed the earlier entries,
 * and so takes every name as held until any lease from before its start has run out.
 */
public final class TrialLeases {
  private static final long LONGEST_NANOS = Timeouts.LONGEST_SETTING.toNanos();

  /** Whoever was declined asks again within this time, or has given up. */
  private static final long PLACE_KEPT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MOST_NAMES = 100_000;

  private record Waiter(TrialLease wanted, long untilNanos) {}

  private static final class Name {
    /** Null once it has been released. */
    TrialLease lease;

    long heldUntilNanos;
    long writerWaitsUntilNanos;
    long touchedNanos;

    /** By host, in the order of their first asking. */
    final SequencedMap<String, Waiter> waiters = new LinkedHashMap<>();

    Name(long nowNanos) {
      writerWaitsUntilNanos = nowNanos;
    }
  }

  private final Loop loop;
  private final Leadership leadership;
  private final Consumer<TrialLease> propose;
  private final Consumer<TrialLease> sayWhetherInUse;
  private final Predicate<TrialLease> mayGrant;
  private final long unknownUntilNanos;

  /** The one that was touched last comes last. */
  private final SequencedMap<String, Name> names = new LinkedHashMap<>();

  /**
   * @param propose adds a record to the next log entry, behind all that has been proposed so far
   * @param sayWhetherInUse answers the question of a record whose entry has been applied
   * @param mayGrant whether nothing else keeps this lease from being granted or renewed now
   */
  public TrialLeases(
      Machine.Parts parts,
      Leadership leadership,
      Consumer<TrialLease> propose,
      Consumer<TrialLease> sayWhetherInUse,
      Predicate<TrialLease> mayGrant) {
    this.mayGrant = mayGrant;
    this.loop = parts.loop();
    this.leadership = leadership;
    this.propose = propose;
    this.sayWhetherInUse = sayWhetherInUse;
    this.unknownUntilNanos =
        loop.nanoTime() + (parts.table().appliedIndex() > 0 ? LONGEST_NANOS : 0);
  }

  /** Takes a question that asks for a lease, renews it or releases it. */
  public void consider(Address asker, Question question) {
    TrialLease wanted =
        TrialLease.newBuilder()
            .setId(question.getTrialLease().getId())
            .setLengthMillis(question.getTrialLease().getLengthMillis())
            .setShard(question.getTrialLease().getShard())
            .setTenancy(question.getTrialLease().getTenancy())
            .setObject(question.getObject())
            .setHost(asker.node())
            .setQuestion(question.getId())
            .build();
    if (!leadership.leads()) {
      leadership.decline(asker, question);
    } else if (wanted.getLengthMillis() == 0) {
      release(wanted);
      leadership.answer(asker, question.getId(), Answer.newBuilder());
    } else if (!take(wanted)) {
      leadership.decline(asker, question);
    }
  }

  private boolean take(TrialLease wanted) {
    forgetOldNames();
    if (names.size() >= MOST_NAMES && !names.containsKey(wanted.getObject())) {
      return false;
    }
    Name name = touch(wanted.getObject());
    if (isHeld(name) && isSame(name.lease, wanted)) {
      if (!mayGrant.test(wanted)) {
        // Its host may not rely on this renewal, but its read is still running.
        note(name, wanted);
        return false;
      }
      log(name, wanted);
    } else {
      name.waiters.put(wanted.getHost(), new Waiter(wanted, loop.nanoTime() + PLACE_KEPT_NANOS));
      passOn(name);
    }
    return isHeld(name) && isSame(name.lease, wanted);
  }

  private void release(TrialLease ended) {
    Name name = names.get(ended.getObject());
    if (name != null) {
      name.waiters.values().removeIf(waiter -> isSame(waiter.wanted(), ended));
      if (isSame(name.lease, ended)) {
        log(name, ended);
      }
      passOn(name);
      forgetIfUnwanted(ended.getObject(), name);
    }
  }

  /** Hosts take turns, and a writer goes before them all, so that readers starve nobody. */
  private void passOn(Name name) {
    name.waiters.values().removeIf(waiter -> !isAhead(waiter.untilNanos()));
    if (!name.waiters.isEmpty()
        && !isHeld(name)
        && !isAhead(name.writerWaitsUntilNanos)
        && !isAhead(unknownUntilNanos)
        && mayGrant.test(name.waiters.firstEntry().getValue().wanted())) {
      log(name, name.waiters.pollFirstEntry().getValue().wanted());
    }
  }

  /** The leader heeds a record from the moment that it proposes it. */
  private void log(Name name, TrialLease record) {
    note(name, record);
    propose.accept(record);
  }

  private void note(Name name, TrialLease record) {
    long lengthNanos =
        Duration.ofMillis(Integer.toUnsignedLong(record.getLengthMillis())).toNanos();
    if (lengthNanos > 0) {
      name.lease = record;
      name.heldUntilNanos = loop.nanoTime() + Math.min(lengthNanos, LONGEST_NANOS);
      touch(record.getObject());
    } else if (isSame(name.lease, record)) {
      name.lease = null;
    }
  }

  /** Call it for each entry, once what the entry did can be read. */
  public void applied(long entryTerm, List<TrialLease> records) {
    boolean isOwn = leadership.leads() && entryTerm == leadership.term();
    for (TrialLease record : records) {
      if (!isOwn) {
        forgetOldNames();
        Name name = touch(record.getObject());
        note(name, record);
        forgetIfUnwanted(record.getObject(), name);
      } else if (record.getLengthMillis() != 0) {
        sayWhetherInUse.accept(record);
      }
    }
  }

  /** Whether a trial may be running for any of these names. */
  public boolean mayHoldAny(Predicate<String> isMeant) {
    return isAhead(unknownUntilNanos)
        || names.entrySet().stream()
            .anyMatch(it -> isHeld(it.getValue()) && isMeant.test(it.getKey()));
  }

  /**
   * Whether the leader may now propose what puts an unused name to use. If it may not, the asker
   * has to try again, and no further trial begins meanwhile.
   */
  public boolean admitsWriter(String object) {
    Name name = names.get(object);
    boolean isHeld = name != null && isHeld(name);
    if (name != null) {
      touch(object).writerWaitsUntilNanos = loop.nanoTime() + (isHeld ? PLACE_KEPT_NANOS : 0);
    }
    return !isHeld && !isAhead(unknownUntilNanos);
  }

  private Name touch(String object) {
    Name known = names.get(object);
    Name name = known != null ? known : new Name(loop.nanoTime());
    name.touchedNanos = loop.nanoTime();
    names.putLast(object, name);
    return name;
  }

  private void forgetIfUnwanted(String object, Name name) {
    if (!isHeld(name) && name.waiters.isEmpty() && !isAhead(name.writerWaitsUntilNanos)) {
      names.remove(object);
    }
  }

  private void forgetOldNames() {
    while (!names.isEmpty()
        && !isAhead(names.firstEntry().getValue().touchedNanos + LONGEST_NANOS)) {
      names.pollFirstEntry();
    }
  }

  private boolean isHeld(Name name) {
    return name.lease != null && isAhead(name.heldUntilNanos);
  }

  private static boolean isSame(TrialLease one, TrialLease other) {
    return one != null && one.getId() == other.getId() && one.getHost().equals(other.getHost());
  }

  private boolean isAhead(long nanos) {
    return loop.nanoTime() - nanos < 0;
  }
}
