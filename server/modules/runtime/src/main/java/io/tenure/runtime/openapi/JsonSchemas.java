package io.tenure.runtime.openapi;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tenure.api.spi.JsonMapping;
import java.lang.reflect.Modifier;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.jsonFormatVisitors.JsonArrayFormatVisitor;
import tools.jackson.databind.jsonFormatVisitors.JsonBooleanFormatVisitor;
import tools.jackson.databind.jsonFormatVisitors.JsonFormatVisitorWrapper;
import tools.jackson.databind.jsonFormatVisitors.JsonIntegerFormatVisitor;
import tools.jackson.databind.jsonFormatVisitors.JsonMapFormatVisitor;
import tools.jackson.databind.jsonFormatVisitors.JsonNumberFormatVisitor;
import tools.jackson.databind.jsonFormatVisitors.JsonObjectFormatVisitor;
import tools.jackson.databind.jsonFormatVisitors.JsonStringFormatVisitor;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes JSON Schemas for Java types, by asking the mapper that really writes them what it would
 * write. Where that cannot be known, as with a custom serializer, the schema allows any value.
 */
final class JsonSchemas {
  private static final String VARIANT_NAME = "@type";
  private static final Map<Class<?>, String> FORMATS =
      Map.of(
          long.class, "int64",
          Long.class, "int64",
          int.class, "int32",
          Integer.class, "int32",
          Instant.class, "date-time",
          OffsetDateTime.class, "date-time",
          LocalDate.class, "date",
          UUID.class, "uuid");

  private final ObjectNode components;
  private final Map<JavaType, String> names = new HashMap<>();

  /** Classes with members are added to the components, and referred to, so they may recurse. */
  JsonSchemas(ObjectNode components) {
    this.components = components;
  }

  /** For a result or a member, which may be null unless it is a primitive. */
  ObjectNode nullable(JavaType type) {
    ObjectNode schema = of(type);
    if (type.isPrimitive() || schema.isEmpty()) {
      return schema;
    }
    if (schema.has("type") && !schema.has("enum")) {
      return schema.set("type", schema.arrayNode().add(schema.get("type")).add("null"));
    }
    ObjectNode either = newSchema();
    either.putArray("anyOf").add(schema).addObject().put("type", "null");
    return either;
  }

  ObjectNode of(JavaType type) {
    ObjectNode schema = newSchema();
    Class<?> raw = type.getRawClass();
    if (raw == void.class || raw == Void.class) {
      return schema;
    } else if (raw == Optional.class) {
      return of(type.containedTypeOrUnknown(0));
    } else if (raw == byte[].class) {
      schema.put("type", "string").put("contentEncoding", "base64");
    } else if (names.containsKey(type)) {
      refer(schema, type);
    } else if (raw.isAnnotationPresent(JsonTypeInfo.class)) {
      return schema;
    } else if (isUnion(raw)) {
      addVariants(define(schema, type), raw);
    } else {
      try {
        JsonMapping.VALUES.acceptJsonFormatVisitor(type, new Visitor(schema, type));
      } catch (JacksonException _) {
        // A call that uses this type will say what is wrong with it.
        return newSchema();
      }
      if (FORMATS.containsKey(raw)) {
        schema.put("format", FORMATS.get(raw));
      }
    }
    return schema;
  }

  private static boolean isUnion(Class<?> type) {
    return type.isSealed() && !type.isEnum() && Modifier.isAbstract(type.getModifiers());
  }

  private static Stream<Class<?>> variantsOf(Class<?> type) {
    return isUnion(type)
        ? Stream.of(type.getPermittedSubclasses()).flatMap(JsonSchemas::variantsOf).distinct()
        : Stream.of(type);
  }

  /**
   * Some generators merge all variants into one class, unless they are told which member names
   * them.
   */
  private void addVariants(ObjectNode union, Class<?> sealed) {
    ArrayNode variants = union.arrayNode();
    ObjectNode byName = newSchema();
    for (Class<?> variant : variantsOf(sealed).toList()) {
      ObjectNode schema = of(JsonMapping.VALUES.constructType(variant));
      variants.add(schema);
      if (schema.has("$ref")) {
        byName.set(variant.getSimpleName(), schema.get("$ref"));
      }
    }
    if (byName.size() < variants.size()) {
      union.set("anyOf", variants);
    } else {
      union.set("oneOf", variants);
      union.putObject("discriminator").put("propertyName", VARIANT_NAME).set("mapping", byName);
    }
  }

  /** Returns the type's new, empty component, and makes the schema refer to it. */
  private ObjectNode define(ObjectNode schema, JavaType type) {
    String simple = type.getRawClass().getSimpleName().replaceAll("\\W", "_");
    String name = simple;
    for (int number = 2; components.has(name); number++) {
      name = simple + number;
    }
    names.put(type, name);
    refer(schema, type);
    return components.putObject(name);
  }

  private void refer(ObjectNode schema, JavaType type) {
    schema.put("$ref", "#/components/schemas/" + names.get(type));
  }

  private static ObjectNode onlyText(String text) {
    ObjectNode schema = newSchema().put("type", "string");
    schema.putArray("enum").add(text);
    return schema;
  }

  private static ObjectNode newSchema() {
    return JsonNodeFactory.instance.objectNode();
  }

  /** Jackson calls the one method that suits the JSON. Returning null asks for no details. */
  private final class Visitor extends JsonFormatVisitorWrapper.Base {
    private final ObjectNode schema;
    private final JavaType type;

    Visitor(ObjectNode schema, JavaType type) {
      this.schema = schema;
      this.type = type;
    }

    @Override
    public JsonObjectFormatVisitor expectObjectFormat(JavaType written) {
      ObjectNode object = define(schema, type).put("type", "object");
      return new JsonObjectFormatVisitor.Base(getContext()) {
        @Override
        public void property(BeanProperty member) {
          String name = member.getName();
          object
              .withObjectProperty("properties")
              .set(
                  name,
                  name.equals(VARIANT_NAME)
                      ? onlyText(written.getRawClass().getSimpleName())
                      : nullable(member.getType()));
          if (!member.getType().hasRawClass(Optional.class)) {
            object.withArrayProperty("required").add(name);
          }
        }

        @Override
        public void optionalProperty(BeanProperty member) {
          property(member);
        }
      };
    }

    @Override
    public JsonArrayFormatVisitor expectArrayFormat(JavaType written) {
      schema.put("type", "array").set("items", contentOf(written));
      return null;
    }

    @Override
    public JsonMapFormatVisitor expectMapFormat(JavaType written) {
      schema.put("type", "object").set("additionalProperties", contentOf(written));
      return null;
    }

    private ObjectNode contentOf(JavaType container) {
      return container.getContentType() == null ? newSchema() : of(container.getContentType());
    }

    @Override
    public JsonStringFormatVisitor expectStringFormat(JavaType written) {
      schema.put("type", "string");
      return new JsonStringFormatVisitor.Base() {
        @Override
        public void enumTypes(Set<String> constants) {
          constants.forEach(schema.putArray("enum")::add);
        }
      };
    }

    @Override
    public JsonIntegerFormatVisitor expectIntegerFormat(JavaType written) {
      schema.put("type", "integer");
      return null;
    }

    @Override
    public JsonNumberFormatVisitor expectNumberFormat(JavaType written) {
      schema.put("type", "number");
      return null;
    }

    @Override
    public JsonBooleanFormatVisitor expectBooleanFormat(JavaType written) {
      schema.put("type", "boolean");
      return null;
    }
  }
}
