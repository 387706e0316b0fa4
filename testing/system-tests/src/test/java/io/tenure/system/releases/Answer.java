package io.tenure.system.releases;

import io.tenure.testkit.Json;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.StringNode;

/** What a cluster has answered, or should answer. */
public record Answer(int status, JsonNode body) {
  public static Answer of(String json) {
    return new Answer(200, Json.parse(json));
  }

  public static Answer ofText(String text) {
    return new Answer(200, StringNode.valueOf(text));
  }

  public static Answer ofTexts(Iterable<String> texts) {
    var array = JsonNodeFactory.instance.arrayNode();
    texts.forEach(array::add);
    return new Answer(200, array);
  }

  public static Answer problem(int status, String code) {
    return new Answer(status, Json.object().put("code", code));
  }

  /** Whether the other is this answer, but for any members that its objects have besides. */
  boolean isPartOf(Answer other) {
    return status == other.status && isPart(body, other.body);
  }

  private static boolean isPart(JsonNode part, JsonNode whole) {
    if (part.isObject() && whole.isObject()) {
      return part.propertyNames().stream()
          .allMatch(name -> isPart(part.get(name), whole.path(name)));
    }
    if (part.isArray() && whole.isArray() && part.size() == whole.size()) {
      return IntStream.range(0, part.size()).allMatch(i -> isPart(part.get(i), whole.get(i)));
    }
    return part.equals(whole);
  }
}
