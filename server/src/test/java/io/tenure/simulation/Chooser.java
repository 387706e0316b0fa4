package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Its turns choose their calls by something that may differ in a further attempt. */
public final class Chooser extends DurableObject {
  record Errand() implements Effect {
    @Override
    public String run(Context context) {
      return "";
    }
  }

  record Basket(Set<String> tags) {}

  private final Cell<String> way = cell("way", "");
  private final Cell<Long> deadlineMillis = cell("deadlineMillis", 0L);
  private final Cell<Long> value = cell("value", 0L);
  private final Cell<Long> charges = cell("charges", 0L);
  private final Cell<Long> finished = cell("finished", 0L);
  private final Cell<String> failure = cell("failure", "");

  public void begin(String turn, String way) {
    this.way.set(way);
    deadlineMillis.set(now().toEpochMilli() + 2000);
    switch (turn) {
      case "alarm" -> setAlarm("bill", now());
      case "effect" -> startEffect(new Errand());
      case "undelivered" -> at("nobody").send("nothing", Map.of());
      case "message" -> at(name()).send(Chooser::bill);
      case "callee" -> at("boss").send(Chooser::remind);
      default -> {}
    }
  }

  public void remind() {
    setAlarm("order", now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    if (alarm.name().equals("order")) {
      at("payer").call(Chooser::bill);
    } else {
      if (alarm.attempt() > 1 && way.get().startsWith("reports retries")) {
        chargeTo("third");
      }
      bill();
    }
  }

  @Override
  protected void onEffect(EffectResult result) {
    bill();
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("nothing")) {
      bill();
    }
  }

  public void bill() {
    try {
      charge(way.get());
    } catch (CallFailed failed) {
      if (!failed.code().equals("key_reused") || way.get().endsWith("uncaught")) {
        throw failed;
      }
      failure.set(failed.code());
      return;
    }
    if (at("mailer").call(Chooser::value) != 0) {
      throw new IllegalStateException("the mailer is not ready");
    }
    finished.update(it -> it + 1);
  }

  private void charge(String how) {
    switch (how) {
      case "set" -> at("first").call(Chooser::takeAll, List.of(new Basket(shuffledSet())));
      case "list" -> at("first").call(Chooser::takeList, List.copyOf(shuffledSet()));
      case "clock" -> chargeTo(isInTime() ? "first" : "second");
      case "clock after a call" -> {
        chargeTo("third");
        chargeTo(isInTime() ? "first" : "second");
      }
      case "read" -> chargeTo(rate() == 0 ? "first" : "second");
      case "read with a map" -> {
        Map<String, Long> wishes = new LinkedHashMap<>();
        shuffledSet().forEach(it -> wishes.put(it, 1L));
        chargeTo(at("rates").call(Chooser::valueFor, wishes) == 0 ? "first" : "second");
      }
      case "rate" -> at("first").call(Chooser::take, rate());
      case "state" -> chargeTo(value.get() == 0 ? "first" : "second");
      case "state, using the result" -> {
        if (chargeTo(value.get() == 0 ? "first" : "second") == 0) {
          throw new IllegalStateException("the account has counted nothing");
        }
      }
      case "one more" ->
          (value.get() == 0 ? List.of("first") : List.of("second", "first"))
              .forEach(this::chargeTo);
      case "any", "any, uncaught", "reports retries, uncaught" ->
          chargeTo(shuffledSet().iterator().next());
      case "each" -> shuffledSet().forEach(this::chargeTo);
      case "each that is open" ->
          shuffledSet().stream().filter(it -> at(it).call(Chooser::isOpen)).forEach(this::chargeTo);
      case "fallback" -> {
        try {
          at("third").within(Duration.ofSeconds(1)).call(Chooser::take, 0L);
        } catch (CallFailed _) {
          chargeTo("first");
          chargeTo("second");
        }
      }
      case "rethrows" -> {
        try {
          at("first").within(Duration.ofSeconds(1)).call(Chooser::take, 0L);
        } catch (CallFailed failed) {
          chargeTo("second");
          throw failed;
        }
      }
      case "cancels", "cancels and rethrows" -> {
        try {
          at("first").within(Duration.ofSeconds(1)).call(Chooser::take, 0L);
        } catch (CallFailed failed) {
          at("first").call(Chooser::cancel);
          if (how.endsWith("rethrows")) {
            throw failed;
          }
          chargeTo("second");
          failure.set(failed.code());
        }
      }
      case "undoes" -> {
        chargeTo("first");
        try {
          at("second").call(Chooser::takeIfThereIsARate);
        } catch (Rejected rejected) {
          at("first").call(Chooser::cancel);
          throw rejected;
        }
      }
      case "finally" -> {
        chargeTo("first");
        try {
          at("second").call(Chooser::takeIfThereIsARate);
        } finally {
          at("first").call(Chooser::setValue, 1L);
        }
      }
      case "notes failures" -> {
        boolean hasFailed = false;
        for (String account : List.of("first", "second")) {
          try {
            at(account).within(Duration.ofSeconds(1)).call(Chooser::take, 0L);
          } catch (CallFailed _) {
            hasFailed = true;
          }
        }
        if (hasFailed) {
          throw new IllegalStateException("some call has failed");
        }
      }
      case "checks at the end" -> {
        boolean isReady = !isInTime() && rate() != 0;
        chargeTo("first");
        if (!isReady) {
          throw new IllegalStateException("too early");
        }
      }
      case "looks up in between" -> {
        at("first").call(Chooser::take, rate());
        at("second")
            .call(Chooser::takeUnlessZero, isInTime() ? 0L : at("third").call(Chooser::value));
      }
      case "cancels by state" -> {
        chargeTo("first");
        if (value.get() == 0) {
          at("first").call(Chooser::cancel);
          chargeTo("second");
        }
      }
      case "rethrows at the end" -> {
        try {
          at("third").within(Duration.ofSeconds(1)).call(Chooser::take, 0L);
        } finally {
          chargeTo(rate() == 0 ? "first" : "second");
        }
      }
      case "complains" -> {
        if (rate() == 0) {
          chargeTo("first");
          throw new IllegalStateException("there is no rate");
        }
        chargeTo("second");
      }
      default -> throw new IllegalArgumentException(how);
    }
  }

  private boolean isInTime() {
    return now().toEpochMilli() < deadlineMillis.get();
  }

  private long rate() {
    return at("rates").call(Chooser::value);
  }

  private long chargeTo(String account) {
    return at(account).call(Chooser::take, 0L);
  }

  /** As that of {@code Set.of}, its order is another in the next process. */
  private Set<String> shuffledSet() {
    List<String> names = List.of("first", "second");
    return new LinkedHashSet<>(RepeatedInputsTest.isAnotherProcess ? names.reversed() : names);
  }

  public long take(long amount) {
    return charges.update(it -> it + 1);
  }

  public void takeIfThereIsARate() {
    takeUnlessZero(rate());
  }

  public void takeUnlessZero(long amount) {
    if (amount == 0) {
      throw new Rejected("that is nothing");
    }
    take(0);
  }

  public void discard() {
    deleteObject();
  }

  public void cancel() {
    charges.set(0L);
  }

  public void takeAll(List<Basket> baskets) {
    take(0);
  }

  public void takeList(List<String> tags) {
    take(0);
  }

  public void setValue(long value) {
    this.value.set(value);
  }

  @ReadOnly
  public long value() {
    return value.get();
  }

  @ReadOnly
  public long valueFor(Map<String, Long> wishes) {
    return value.get();
  }

  @ReadOnly
  public boolean isOpen() {
    return true;
  }

  @ReadOnly
  public long count(String what) {
    return Map.of("charges", charges, "finished", finished).get(what).get();
  }

  @ReadOnly
  public String failure() {
    return failure.get();
  }

  private ObjectRef<Chooser> at(String name) {
    return object(Chooser.class, name);
  }
}
