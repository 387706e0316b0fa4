package io.tenure.runtime.openapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OpenApiDocumentTest {
  enum Colour {
    RED,
    GREEN
  }

  record Problem(double weight) {}

  record Tree(long id, Optional<Colour> colour, List<Tree> children) {}

  sealed interface Shape {}

  record Dot(Instant drawn) implements Shape {}

  abstract static class Holder<T> extends DurableObject {
    public T swap(T value) {
      return value;
    }
  }

  public static final class Garden extends Holder<Problem> {
    public void plant(Tree tree, Optional<Shape> shape, Json extra, byte[] photo) {}

    @ReadOnly
    public Map<String, Boolean> find(String name, Optional<List<Integer>> ages) {
      return Map.of();
    }
  }

  private final JsonNode document =
      JsonMapper.shared()
          .readTree(OpenApiDocument.of(new TreeMap<>(Map.of("garden", Garden.class))));

  @Test
  void methodWrites_itsArgumentsAreTheBodyOfAPost() {
    assertJson(
        operation("plant", "post").at("/requestBody/content/application~1json/schema"),
        """
        {"type": "object", "additionalProperties": false, "required": ["tree", "extra", "photo"],
         "properties": {
           "tree": {"$ref": "#/components/schemas/Tree"},
           "shape": {"$ref": "#/components/schemas/Shape"},
           "extra": {},
           "photo": {"type": "string", "contentEncoding": "base64"}}}
        """);
  }

  @Test
  void methodIsReadOnly_itsArgumentsAreTheQueryOfAGet() {
    JsonNode find = operation("find", "get");

    assertJson(
        find.at("/parameters/2"),
        """
        {"name": "name", "in": "query", "required": true, "schema": {"type": "string"}}
        """);
    assertJson(
        find.at("/parameters/3"),
        """
        {"name": "ages", "in": "query", "required": false, "content": {"application/json":
          {"schema": {"type": "array", "items": {"type": "integer", "format": "int32"}}}}}
        """);
    assertJson(
        find.at("/responses/200/content/application~1json/schema"),
        """
        {"type": ["object", "null"], "additionalProperties": {"type": "boolean"}}
        """);
  }

  @Test
  void valuesAreRecursiveOrSealed_eachClassIsOneComponent() {
    assertJson(
        document.at("/components/schemas/Tree"),
        """
        {"type": "object", "required": ["id", "children"], "properties": {
          "id": {"type": "integer", "format": "int64"},
          "colour": {"anyOf": [{"type": "string", "enum": ["RED", "GREEN"]}, {"type": "null"}]},
          "children": {"type": ["array", "null"], "items": {"$ref": "#/components/schemas/Tree"}}}}
        """);
    assertJson(
        document.at("/components/schemas/Dot"),
        """
        {"type": "object", "required": ["@type", "drawn"], "properties": {
          "@type": {"const": "Dot"}, "drawn": {"type": ["string", "null"], "format": "date-time"}}}
        """);
  }

  @Test
  void methodIsInheritedAndItsClassNameIsTaken_theTypeIsResolvedAndGetsAnotherName() {
    assertThat(operation("swap", "post").findValuesAsString("$ref"))
        .contains("#/components/schemas/Problem2");
    assertThat(document.at("/components/schemas/Problem2/properties/weight/type").asString())
        .isEqualTo("number");
  }

  private JsonNode operation(String method, String verb) {
    return document.get("paths").required("/v1/objects/garden/{object}/" + method).required(verb);
  }

  private static void assertJson(JsonNode actual, String expected) {
    assertThat(Json.parse(actual.toString())).isEqualTo(Json.parse(expected));
  }
}
