package io.tenure.torture.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * An operation on a register, as a condition and an effect.
 *
 * @param needs the value that the register must hold, or null
 * @param avoids the value that it must not hold, or null
 * @param writes the value that it then holds, or null
 * @param untilMicros the latest that it can have happened; the end of time if it need not have
 */
record RegisterStep(
    Operation operation, JsonNode needs, JsonNode avoids, JsonNode writes, long untilMicros) {
  private RegisterStep(Operation operation, JsonNode needs, JsonNode avoids, JsonNode writes) {
    this(operation, needs, avoids, writes, operation.untilMicros());
  }

  /** A cas in doubt counts as one that succeeded: if it failed, it may as well be left out. */
  static RegisterStep of(Operation operation) {
    JsonNode expect = operation.request().args().get("expect");
    JsonNode value = operation.request().args().get("value");
    return switch (operation.request().method()) {
      case "get" -> new RegisterStep(operation, operation.result(), null, null);
      case "set" -> new RegisterStep(operation, null, null, value);
      default ->
          operation.acknowledged() && !operation.result().asBoolean(false)
              ? new RegisterStep(operation, null, expect, null)
              : new RegisterStep(operation, expect, null, value);
    };
  }

  /**
   * A write, in doubt or not, happened before anything that needed its value. Drops the refused.
   */
  static List<RegisterStep> tighten(List<RegisterStep> all) {
    List<RegisterStep> steps = all.stream().filter(step -> !step.operation().refused()).toList();
    Map<JsonNode, JsonNode> replaced = new HashMap<>();
    steps.forEach(step -> replaced.put(step.writes(), step.needs()));
    Map<JsonNode, Long> writtenByMicros = new HashMap<>();
    for (RegisterStep step : steps) {
      JsonNode value = step.needs();
      while (value != null
          && step.untilMicros() < writtenByMicros.getOrDefault(value, Long.MAX_VALUE)) {
        writtenByMicros.put(value, step.untilMicros());
        value = replaced.get(value);
      }
    }
    return steps.stream()
        .map(step -> step.by(writtenByMicros.getOrDefault(step.writes(), Long.MAX_VALUE)))
        .toList();
  }

  private RegisterStep by(long micros) {
    return new RegisterStep(operation, needs, avoids, writes, Math.min(untilMicros, micros));
  }

  boolean happened() {
    return untilMicros != Long.MAX_VALUE;
  }

  boolean fits(JsonNode value) {
    return (needs == null || needs.equals(value)) && !value.equals(avoids);
  }

  /** Whether it writes whatever the register holds. */
  boolean overwrites() {
    return writes != null && needs == null;
  }
}
