package io.tenure.bench.report;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** The failed requests, counted by their reasons. */
public final class Failures {
  private static final int MOST_REASONS = 200;
  private static final String FURTHER = "further reasons";

  /** {@code example} describes one of the requests. */
  public record Reason(String reason, long count, String example) {}

  private final Map<String, Reason> reasons = new HashMap<>();

  public void add(Reason more) {
    boolean hasRoom = reasons.size() < MOST_REASONS || reasons.containsKey(more.reason);
    String key = hasRoom ? more.reason : FURTHER;
    Reason known = reasons.getOrDefault(key, new Reason(key, 0, more.example));
    reasons.put(key, new Reason(key, known.count + more.count, known.example));
  }

  public List<Reason> commonestFirst() {
    return reasons.values().stream()
        .sorted(Comparator.comparingLong(Reason::count).reversed().thenComparing(Reason::reason))
        .toList();
  }

  void add(Failures other) {
    other.commonestFirst().forEach(this::add);
  }

  void add(JsonNode written) {
    for (JsonNode each : written) {
      add(
          new Reason(
              each.required("reason").asString(),
              each.required("count").longValue(),
              each.required("example").asString()));
    }
  }

  void write(ArrayNode json) {
    for (Reason each : commonestFirst()) {
      json.addObject()
          .put("reason", each.reason)
          .put("count", each.count)
          .put("example", each.example);
    }
  }
}
