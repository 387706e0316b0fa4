package io.tenure.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a warehouse would hold, if it loaded an export and then followed the feed. */
final class States {
  /** By object, and then by field and key. */
  final Map<String, Map<List<String>, JsonNode>> values = new TreeMap<>();

  final String cursor;
  private final Map<String, Long> sequences = new HashMap<>();

  States(Path export) throws IOException {
    cursor = parse(Files.readString(export.resolve("export.json"))).path("cursor").asString("");
    Files.readAllLines(export.resolve("objects.jsonl")).forEach(line -> apply(parse(line)));
  }

  static JsonNode parse(String line) {
    return JsonMapper.shared().readTree(line);
  }

  /** Returns false for a repeat. */
  boolean apply(JsonNode line) {
    String object = line.required("object").asString();
    long sequence = line.path("sequence").asLong(0);
    if (sequence <= sequences.getOrDefault(object, -1L)) {
      return false;
    }
    sequences.put(object, sequence);
    if (line.has("deleted")) {
      values.remove(object);
    }
    var state = values.computeIfAbsent(object, _ -> new HashMap<>());
    for (JsonNode entry : line.path("entries")) {
      String field =
          entry.path(entry.has("map") ? "map" : entry.has("log") ? "log" : "cell").asString("");
      var place = List.of(field, entry.path(entry.has("key") ? "key" : "index").asString(""));
      if (entry.has("cleared")) {
        state.keySet().removeIf(it -> it.getFirst().equals(field));
      } else if (entry.has("deleted")) {
        state.remove(place);
      } else if (entry.has("value")) {
        state.put(place, entry.get("value"));
      }
    }
    if (state.isEmpty()) {
      values.remove(object);
    }
    return true;
  }

  /** Of an object that has just one value. */
  long numberOf(String object) {
    assertThat(values.get(object)).as(object).hasSize(1);
    return values.get(object).values().iterator().next().asLong();
  }
}
