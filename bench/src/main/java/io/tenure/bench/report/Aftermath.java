package io.tenure.bench.report;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What followed one fault.
 *
 * @param delay for each generator, how long after it was due a fault from outside struck
 * @param recovery for each object that went down, the time until it acknowledged a write
 * @param bystanders the warm writes, until the next fault, that it did not touch: above the floor
 */
public record Aftermath(Waits delay, Waits recovery, Waits bystanders) {
  Aftermath() {
    this(new Waits(3), new Waits(3), new Waits(3));
  }

  void add(Aftermath other) {
    delay.add(other.delay);
    recovery.add(other.recovery);
    bystanders.add(other.bystanders);
  }

  void add(JsonNode json) {
    delay.add(json.required("delay"));
    recovery.add(json.required("recovery"));
    bystanders.add(json.required("bystanders"));
  }

  void write(ObjectNode json) {
    delay.write(json.putObject("delay"));
    recovery.write(json.putObject("recovery"));
    bystanders.write(json.putObject("bystanders"));
  }
}
