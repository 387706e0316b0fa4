package io.tenure.mill;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * An account that moves money by calls. A client gives it a tree of steps, and each step runs as a
 * call in the account that it names. Every write is an entry in the account's book, and every step
 * reports the state that it found. From these, {@code io.tenure.testkit.bank.BankAudit} works out
 * whether the transfers were atomic and strictly serializable. That package explains the members of
 * a step, of an outcome and of an entry.
 */
public final class Bank extends DurableObject {
  private static final int PAGE = 500;

  public record Step(
      String id,
      String account,
      String kind,
      long amount,
      String extra,
      String ending,
      String caught,
      int timeoutMillis,
      List<Step> calls) {}

  public record Outcome(String failure, long version, int digest, List<Outcome> calls) {}

  public record Entry(
      String account,
      long version,
      int digest,
      long balance,
      String what,
      String step,
      List<Outcome> outcome) {}

  record Errand(Step step, boolean isTransfer) implements Effect {
    @Override
    public String run(Context context) {
      return step.id;
    }
  }

  private final DurableLog<Entry> book = log("book", Entry.class);
  private final DurableMap<Step> planned = map("planned", Step.class);
  private final Cell<Long> balance = cell("balance", 0L);
  private final Cell<Integer> savedDigest = cell("digest", 0);

  /** A plain field, so that an instance which outlives a dropped write spoils the book. */
  private int digest = savedDigest.get();

  /** Takes the step's amount, and pays each callee whose call returns. */
  public Outcome pay(Step step) {
    long foundVersion = lastEvent();
    int foundDigest = digest;
    switch (step.extra) {
      case "MESSAGE" -> archive().send(Bank::hear, step.id);
      case "ALARM" -> setAlarm("extra " + step.id, now());
      case "EFFECT" -> startEffect(new Errand(step, /* isTransfer= */ false));
      case "DELETION" -> archiveAndDelete();
      default -> {}
    }
    enter("in", step.id, step.amount, List.of());
    var outcome = new Outcome("", foundVersion, foundDigest, makeCalls(step));
    long paid = 0;
    for (int i = 0; i < step.calls.size(); i++) {
      paid += outcome.calls.get(i).failure.isEmpty() ? step.calls.get(i).amount : 0;
    }
    enter("out", step.id, -paid, List.of(outcome));
    return end(step, outcome);
  }

  /** Writes nothing. It is not read-only, so what it reads stays locked. */
  public Outcome lock(Step step) {
    return end(step, new Outcome("", lastEvent(), digest, makeCalls(step)));
  }

  @ReadOnly
  public Outcome peek(Step step) {
    return lock(step);
  }

  /** Has an alarm, a message or a hook make the transfer. */
  public void arrange(String root, Step step) {
    switch (root) {
      case "MESSAGE" -> archive().send(Bank::forward, step);
      case "UNDELIVERED" -> archive().send(Bank::refuse, step);
      case "EFFECT" -> startEffect(new Errand(step, /* isTransfer= */ true));
      default -> {
        planned.put(step.id, step);
        setAlarm(step.id, now());
      }
    }
  }

  public void forward(Step step) {
    object(Bank.class, step.account).send(Bank::pay, step);
  }

  public void refuse(Step step) {
    if (!step.id.isEmpty()) {
      throw new Rejected("the sender's hook is to make this transfer");
    }
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("refuse")) {
      pay(message.argument("step", Step.class));
    } else {
      enter("undelivered", message.method() + " " + message.failure(), 0, List.of());
    }
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    Step step = planned.get(alarm.name());
    if (step == null) {
      hear(alarm.name().substring("extra ".length()));
      return;
    }
    planned.remove(step.id);
    pay(step);
    if (alarm.attempt() == 1 && step.id.hashCode() % 2 == 0) {
      throw new Rejected("every other alarm throws once, after its calls");
    }
  }

  @Override
  protected void onEffect(EffectResult result) {
    var errand = (Errand) result.effect();
    if (errand.isTransfer) {
      pay(errand.step);
    } else {
      hear(errand.step.id);
    }
  }

  /** Notes that a step's message, alarm or effect has happened. */
  public void hear(String step) {
    enter("extra", step, 0, List.of());
  }

  public void keep(List<Entry> entries) {
    entries.forEach(book::append);
  }

  @ReadOnly
  public List<Entry> page(long from) {
    return book.range(Math.min(from, book.size()), Math.min(from + PAGE, book.size()));
  }

  private List<Outcome> makeCalls(Step step) {
    List<Outcome> outcomes = new ArrayList<>();
    for (Step call : step.calls) {
      try {
        outcomes.add(make(call));
      } catch (Rejected | CallFailed failure) {
        String code = failure instanceof CallFailed failed ? failed.code() : "rejected";
        boolean isCaught =
            call.caught.equals("ALL")
                || (call.caught.equals("ALL_BUT_TIMEOUTS") && !code.equals("timeout"));
        if (!isCaught) {
          throw failure;
        }
        outcomes.add(new Outcome(code, 0, 0, List.of()));
      }
    }
    return outcomes;
  }

  private Outcome make(Step call) {
    ObjectRef<Bank> callee =
        object(Bank.class, call.account).within(Duration.ofMillis(call.timeoutMillis));
    return switch (call.kind) {
      case "LOCK" -> callee.call(Bank::lock, call);
      case "PEEK" -> callee.call(Bank::peek, call);
      case "INDEPENDENT" -> callee.independently(call.id).call(Bank::pay, call);
      default -> callee.call(Bank::pay, call);
    };
  }

  private static Outcome end(Step step, Outcome outcome) {
    return switch (step.ending) {
      case "REJECT" -> throw new Rejected(step.id, "as planned", outcome);
      case "CRASH" -> throw new PlannedCrash();
      default -> outcome;
    };
  }

  private void archiveAndDelete() {
    long kept = balance.get();
    for (long from = 0; from < book.size(); from += PAGE) {
      archive().send(Bank::keep, page(from));
    }
    deleteObject();
    balance.set(kept);
  }

  private void enter(String what, String step, long amount, List<Outcome> outcome) {
    digest = 31 * digest + (what + " " + step).hashCode();
    savedDigest.set(digest);
    long newBalance = balance.update(old -> old + amount);
    book.append(new Entry(name(), emit(digest), digest, newBalance, what, step, outcome));
  }

  /** The accounts of one bank are named "BANK.ACCOUNT". */
  private ObjectRef<Bank> archive() {
    return object(Bank.class, name().substring(0, name().lastIndexOf('.')) + ".archive");
  }

  /** It has no stack trace, which the host would log every time. */
  private static final class PlannedCrash extends RuntimeException {
    PlannedCrash() {
      super("as planned", null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }
}
