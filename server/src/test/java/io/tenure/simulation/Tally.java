package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Undelivered;
import io.tenure.cluster.Context;
import java.util.Map;

/**
 * Collects amounts, and passes them on to another tally from every kind of turn. It relies on the
 * call having applied the amount that it named, so any other outcome shows in the sums.
 */
public final class Tally extends DurableObject {
  /** Each owner's run gives another value. The padding is too large to stay in an outbox item. */
  record Draw(String padding) implements Effect {
    @Override
    public Long run(Context context) {
      return context.epoch();
    }
  }

  private static final String PADDING = "x".repeat(300);

  private final Cell<Long> sum = cell("sum", 0L);
  private final Cell<Long> flushes = cell("flushes", 0L);
  private final Cell<String> style = cell("style", "");
  private final Cell<String> target = cell("target", "total");

  public void begin(String turn) {
    switch (turn) {
      case "alarm" -> setAlarm("flush", now());
      case "effect" -> startEffect(new Draw(PADDING));
      case "undelivered" -> tally("nobody").send("nothing", Map.of("padding", PADDING));
      case "message" -> tally(name()).send(Tally::flush);
      default -> tally(name() + "-boss").send(Tally::order, name());
    }
  }

  public void order(String part) {
    tally(part).call(Tally::flush);
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    flush();
    if (style.get().equals("throws once") && alarm.attempt() == 1) {
      throw new IllegalStateException("a passing fault");
    }
  }

  @Override
  protected void onEffect(EffectResult result) {
    if (style.get().equals("drawn")) {
      pass(result.value().as(Long.class));
    } else {
      flush();
    }
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("nothing")) {
      flush();
    }
  }

  public void flush() {
    pass(style.get().equals("quoted") ? tally("price").call(Tally::sum) : sum.get());
  }

  private void pass(long amount) {
    tally(target.get()).call(Tally::add, amount);
    if (style.get().equals("audited")) {
      tally("auditor").call(Tally::add, 1L);
    }
    sum.update(it -> it - amount);
    flushes.update(it -> it + 1);
    failIfBroken();
  }

  public void add(long amount) {
    if (name().equals("auditor")) {
      failIfBroken();
    }
    sum.update(it -> it + amount);
  }

  public void setStyle(String style) {
    this.style.set(style);
  }

  public void setTarget(String target) {
    this.target.set(target);
  }

  @ReadOnly
  public String style() {
    return style.get();
  }

  @ReadOnly
  public long sum() {
    return sum.get();
  }

  @ReadOnly
  public long flushes() {
    return flushes.get();
  }

  private void failIfBroken() {
    if (style.get().equals("broken")) {
      throw new IllegalStateException("a lasting fault");
    }
  }

  private ObjectRef<Tally> tally(String name) {
    return object(Tally.class, name);
  }
}
