package io.tenure.runtime.script;

import io.tenure.runtime.ParameterForm;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What a bundle's manifest says of the parameters of one type.
 *
 * @param methods their descriptions, by name
 * @param definitions the JSON schemas to which others refer, by name
 */
record ScriptParameters(JsonNode methods, JsonNode definitions) {
  ParameterForm formOf(String method, String parameter) {
    List<ParameterForm> forms =
        variantsOf(methods.path(method).path("arguments"))
            .map(arguments -> arguments.path("properties").path(parameter))
            .filter(schema -> !schema.isMissingNode())
            .flatMap(this::variantsOf)
            .filter(schema -> !typeOf(schema).equals("null"))
            .map(ScriptParameters::formOfVariant)
            .distinct()
            .toList();
    return forms.size() == 1 ? forms.getFirst() : ParameterForm.EITHER;
  }

  private Stream<JsonNode> variantsOf(JsonNode given) {
    String reference = given.path("$ref").asString("");
    JsonNode schema =
        reference.isEmpty()
            ? given
            : definitions.path(reference.substring(reference.lastIndexOf('/') + 1));
    return schema.has("anyOf")
        ? schema.get("anyOf").valueStream().flatMap(this::variantsOf)
        : Stream.of(schema);
  }

  private static ParameterForm formOfVariant(JsonNode schema) {
    return switch (typeOf(schema)) {
      case "" -> ParameterForm.EITHER;
      case "string" -> schema.has("format") ? ParameterForm.QUOTED : ParameterForm.TEXT;
      default -> ParameterForm.UNQUOTED;
    };
  }

  private static String typeOf(JsonNode schema) {
    return schema.path("type").asString("");
  }
}
