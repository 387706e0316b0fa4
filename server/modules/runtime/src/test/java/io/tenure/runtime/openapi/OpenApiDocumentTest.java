package io.tenure.runtime.openapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    public Map<String, Boolean> find(String name, OptionalLong age) {
      return Map.of();
    }

    @ReadOnly
    public Void findAll(List<String> names) {
      return null;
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
        {"name": "age", "in": "query", "required": false,
         "schema": {"type": "integer", "format": "int64"}}
        """);
    assertJson(
        find.at("/responses/200/content/application~1json/schema"),
        """
        {"type": ["object", "null"], "additionalProperties": {"type": "boolean"}}
        """);
  }

  @Test
  void readOnlyMethodTakesAList_itIsAPost() {
    assertJson(
        operation("findAll", "post").at("/requestBody/content/application~1json/schema/properties"),
        """
        {"names": {"type": "array", "items": {"type": "string"}}}
        """);
  }

  @Test
  void methodReturnsNothing_itsResultIsAnyValue() {
    for (String method : List.of("plant", "findAll")) {
      assertJson(
          operation(method, "post").at("/responses/200/content/application~1json/schema"), "{}");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'null','format':'undefined'}            | {}
          {'type':'array','items':{'anyOf':[]}}           | {'type':'array','items':{}}
          {'properties':{'a':{'type':'null'}}}            | {'properties':{'a':{}}}
          {'anyOf':[{'type':'null'},{'type':'string'}]}   | {'type':['string','null']}
          {'anyOf':[{'type':'null'},{'$ref':'a'}]}        | {'anyOf':[{'$ref':'a'},{'type':'null'}]}
          {'type':'boolean','enum':[true]}                | {'type':'boolean'}
          {'type':'number'}                               | {'type':'number','format':'double'}
          {'format':'byte'}                               | {'contentEncoding':'base64'}
          {'prefixItems':[{'type':'null'}],'items':false} | {'items':{},'maxItems':1}
          """)
  void typeScriptHasATypeThatGeneratorsLack_aWiderOneIsDescribed(String built, String described) {
    JsonNode schema = JsonMapper.shared().readTree(built.replace('\'', '"'));

    assertJson(PortableSchemas.of(schema), described.replace('\'', '"'));
  }

  @Test
  void aMemberNamesEachVariantOfAUnion_theyExcludeEachOther() {
    String variant = "{\"properties\":{\"kind\":{\"enum\":[\"%s\"]}},\"required\":[\"kind\"]}";
    String union = "{\"anyOf\":[" + variant + "," + variant + "]}";

    assertThat(
            PortableSchemas.of(JsonMapper.shared().readTree(union.formatted("a", "b")))
                .propertyNames())
        .containsExactly("oneOf");
    assertThat(
            PortableSchemas.of(JsonMapper.shared().readTree(union.formatted("a", "a")))
                .propertyNames())
        .containsExactly("anyOf");
  }

  @Test
  void valuesAreRecursiveOrSealed_eachClassIsOneComponent() {
    assertJson(
        document.at("/components/schemas/Tree"),
        """
        {"type": "object", "required": ["id", "children"], "properties": {
          "id": {"type": "integer", "format": "int64"},
          "colour": {"type": ["string", "null"], "enum": ["RED", "GREEN", null]},
          "children": {"type": ["array", "null"], "items": {"$ref": "#/components/schemas/Tree"}}}}
        """);
    assertJson(
        document.at("/components/schemas/Shape"),
        """
        {"oneOf": [{"$ref": "#/components/schemas/Dot"}], "discriminator":
          {"propertyName": "@type", "mapping": {"Dot": "#/components/schemas/Dot"}}}
        """);
    assertJson(
        document.at("/components/schemas/Dot"),
        """
        {"type": "object", "required": ["@type", "drawn"], "properties": {
          "@type": {"type": "string", "enum": ["Dot"]},
          "drawn": {"type": ["string", "null"], "format": "date-time"}}}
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
