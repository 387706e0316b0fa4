package io.tenure.runtime.openapi;

import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rewrites a schema in the part of JSON Schema from which generators make working clients. They
 * have no type for a lone null, a tuple or a constant boolean. The result allows every value that
 * the original does, and sometimes more.
 */
final class PortableSchemas {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

  private PortableSchemas() {}

  static JsonNode of(JsonNode schema) {
    if (!(schema.deepCopy() instanceof ObjectNode copy)) {
      return schema;
    } else if (hasType(copy, "null")) {
      return JSON.objectNode();
    } else if (copy.has("anyOf")) {
      return ofUnion(copy.get("anyOf"));
    }
    if (hasType(copy, "boolean")) {
      copy.remove("enum");
    }
    if (copy.path("format").asString("").equals("byte")) {
      // A generator would take this format to mean that the response is plain bytes.
      copy.put("contentEncoding", "base64").remove("format");
    }
    // Without one of these formats, a generator may take a number to have 32 bits.
    List<String> types = typesOf(copy);
    if (types.contains("number")) {
      copy.put("format", "double");
    } else if (types.contains("integer") && !copy.path("format").asString("").equals("int32")) {
      copy.put("format", "int64");
    }
    if (copy.remove("prefixItems") instanceof ArrayNode members) {
      if (copy.path("items").isBoolean()) {
        copy.put("maxItems", members.size());
      }
      copy.putObject("items");
    }
    for (String part : List.of("items", "additionalProperties")) {
      if (copy.has(part)) {
        copy.set(part, of(copy.get(part)));
      }
    }
    copy.path("properties").properties().forEach(it -> it.setValue(of(it.getValue())));
    return copy;
  }

  private static JsonNode ofUnion(JsonNode all) {
    List<JsonNode> variants =
        all.valueStream().filter(it -> !hasType(it, "null")).map(PortableSchemas::of).toList();
    boolean mayBeNull = variants.size() < all.size();
    if (variants.isEmpty() || variants.stream().anyMatch(JsonNode::isEmpty)) {
      return JSON.objectNode();
    } else if (mayBeNull && variants.size() == 1 && variants.getFirst().path("type").isString()) {
      ObjectNode only = (ObjectNode) variants.getFirst();
      if (only.get("enum") instanceof ArrayNode constants) {
        constants.addNull();
      }
      return only.set("type", JSON.arrayNode().add(only.get("type")).add("null"));
    }
    ObjectNode union = JSON.objectNode();
    // Some generators merge the variants of an anyOf into one class.
    ArrayNode listed = union.putArray(areNamed(variants) ? "oneOf" : "anyOf").addAll(variants);
    if (mayBeNull) {
      listed.addObject().put("type", "null");
    }
    return union;
  }

  /** Whether all are objects in which one member is a constant, and each has another. */
  private static boolean areNamed(List<JsonNode> variants) {
    return variants.getFirst().path("properties").propertyNames().stream()
        .anyMatch(
            member ->
                variants.stream().flatMap(it -> constantOf(it, member)).distinct().count()
                    == variants.size());
  }

  private static Stream<JsonNode> constantOf(JsonNode object, String member) {
    JsonNode constants = object.path("properties").path(member).path("enum");
    boolean isRequired =
        object.path("required").valueStream().anyMatch(it -> it.asString().equals(member));
    return isRequired && constants.size() == 1 ? constants.valueStream() : Stream.empty();
  }

  private static List<String> typesOf(JsonNode schema) {
    JsonNode type = schema.path("type");
    return type.isArray()
        ? type.valueStream().map(JsonNode::asString).toList()
        : List.of(type.asString(""));
  }

  private static boolean hasType(JsonNode schema, String type) {
    return typesOf(schema).equals(List.of(type));
  }
}
