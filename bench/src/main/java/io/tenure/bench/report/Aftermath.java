package io.tenure.bench.report;

import java.util.EnumMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What followed one fault. */
public final class Aftermath {
  private enum Measure {
    DELAY("delay"),
    RECOVERY("recovery"),
    RECOVERY_LESS_QUEUE("recoveryLessQueue"),
    QUEUE("queue"),
    AFTER_QUEUE("afterQueue"),
    BYSTANDERS("bystanders"),
    REQUESTS("requests"),
    DELIVERIES("deliveries");

    final String key;

    Measure(String key) {
      this.key = key;
    }
  }

  private final Map<Measure, Waits> waits = new EnumMap<>(Measure.class);

  Aftermath() {
    for (Measure measure : Measure.values()) {
      waits.put(measure, new Waits(3));
    }
  }

  /** For each generator, how long after it was due a fault from outside struck. */
  public Waits delay() {
    return waits.get(Measure.DELAY);
  }

  /** For each object that went down, the time until it acknowledged a write. */
  public Waits recovery() {
    return waits.get(Measure.RECOVERY);
  }

  /**
   * The same, less the time for which that write waited for a connection. It is a lower bound for
   * clients without a queue, since the object may have been down during that wait too.
   */
  public Waits recoveryLessQueue() {
    return waits.get(Measure.RECOVERY_LESS_QUEUE);
  }

  /** For those of these writes that waited for a connection, how long they did. */
  public Waits queue() {
    return waits.get(Measure.QUEUE);
  }

  /** For the same writes, the rest of their wait. */
  public Waits afterQueue() {
    return waits.get(Measure.AFTER_QUEUE);
  }

  /** The warm writes, until the next fault, that it did not touch: above the floor. */
  public Waits bystanders() {
    return waits.get(Measure.BYSTANDERS);
  }

  /** Every request that ended between this fault and the next: above the floor. */
  public Waits requests() {
    return waits.get(Measure.REQUESTS);
  }

  /** Every delivery of that time: above the floor. */
  public Waits deliveries() {
    return waits.get(Measure.DELIVERIES);
  }

  /** An object is back, by a write that took {@code waitNanos}, its time in the queue included. */
  public void recovered(long sinceOnsetNanos, long waitNanos, long queuedNanos) {
    recovery().record(sinceOnsetNanos);
    recoveryLessQueue().record(sinceOnsetNanos - queuedNanos);
    if (queuedNanos > 0) {
      queue().record(queuedNanos);
      afterQueue().record(waitNanos - queuedNanos);
    }
  }

  public void neverRecovered() {
    recovery().fail();
    recoveryLessQueue().fail();
  }

  void add(Aftermath other) {
    waits.forEach((measure, own) -> own.add(other.waits.get(measure)));
  }

  /** Reports of earlier releases lack some measures. */
  void add(JsonNode json) {
    waits.forEach((measure, own) -> json.optional(measure.key).ifPresent(own::add));
  }

  void write(ObjectNode json) {
    waits.forEach((measure, own) -> own.write(json.putObject(measure.key)));
    writeBySecond(recovery(), json.putArray("backBySecond"));
    writeBySecond(recoveryLessQueue(), json.putArray("backBySecondLessQueue"));
  }

  /** How many objects were back after one second, after two, and so on. */
  private static void writeBySecond(Waits times, ArrayNode json) {
    long back = 0;
    for (int second = 1; back < times.count() - times.failed(); second++) {
      back = times.countWithin(second * 1000L);
      json.add(back);
    }
  }
}
