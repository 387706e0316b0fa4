package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Undelivered;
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
      if (!failed.code().equals("key_reused")) {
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
      default -> throw new IllegalArgumentException(how);
    }
  }

  /** As that of {@code Set.of}, its order is another in the next process. */
  private Set<String> shuffledSet() {
    List<String> names = List.of("first", "second");
    return new LinkedHashSet<>(RepeatedInputsTest.isAnotherProcess ? names.reversed() : names);
  }

  public long take(long amount) {
    return charges.update(it -> it + 1);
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
