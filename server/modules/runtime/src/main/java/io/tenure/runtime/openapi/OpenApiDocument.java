package io.tenure.runtime.openapi;

import io.tenure.api.ReadOnly;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.Exposure;
import io.tenure.runtime.ScriptCode;
import io.tenure.runtime.binding.Exposures;
import io.tenure.runtime.loading.Signatures;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SortedMap;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.TypeBindings;
import tools.jackson.databind.type.TypeFactory;

/** Adds a path for each method of each type to {@code base.json}, which holds what they share. */
public final class OpenApiDocument {
  private record Signature(Map<String, JavaType> parameters, JavaType result) {}

  private final ObjectNode document = readBase();
  private final JsonSchemas schemas = new JsonSchemas(document.withObject("/components/schemas"));

  private OpenApiDocument() {}

  /** Takes the classes by their type names, and returns JSON. */
  public static String of(SortedMap<String, Class<?>> types) {
    return of(types, List.of());
  }

  public static String of(SortedMap<String, Class<?>> types, List<ScriptCode> scripts) {
    var builder = new OpenApiDocument();
    types.forEach(builder::addType);
    scripts.forEach(builder::addScript);
    builder
        .document
        .at("/components/schemas")
        .properties()
        .forEach(it -> it.setValue(PortableSchemas.of(it.getValue())));
    return builder.document.toString();
  }

  private void addType(String name, Class<?> type) {
    Exposure exposure = Exposures.of(type);
    addTag(name, type.getSimpleName(), exposure);
    Signatures.callableMethods(type).stream()
        .filter(method -> !exposure.internalMethods().contains(method.getName()))
        .sorted(Comparator.comparing(Method::getName))
        .forEach(method -> addMethod(name, method, signatureOf(type, method)));
  }

  /** A TypeScript project's build has made the schemas. */
  private void addScript(ScriptCode script) {
    JsonNode manifest = script.manifest();
    manifest.path("definitions").forEachEntry(document.withObject("/components/schemas")::set);
    script
        .types()
        .forEach(
            (name, type) -> {
              JsonNode described = manifest.path("types").path(name);
              addTag(name, described.path("className").asString(""), type.exposure());
              described
                  .path("methods")
                  .forEachEntry(
                      (method, parts) -> {
                        if (!type.exposure().internalMethods().contains(method)) {
                          addMethod(
                              name,
                              method,
                              type.readOnlyMethods().contains(method),
                              parts.path("arguments"),
                              parts.path("result"));
                        }
                      });
            });
  }

  private void addTag(String name, String className, Exposure exposure) {
    document
        .withArrayProperty("tags")
        .addObject()
        .put("name", name)
        .put("description", "Objects of the class " + className + ".");
    WebPaths.add(document, name, exposure);
  }

  private void addMethod(String typeName, Method method, Signature signature) {
    boolean isRead = method.isAnnotationPresent(ReadOnly.class);
    addMethod(
        typeName, method.getName(), isRead, bodyOf(signature), schemas.nullable(signature.result));
  }

  /**
   * A read-only method is described once. That is as the cheaper GET if its arguments are plain,
   * since generators write any other in a query in their own ways, and not as JSON.
   */
  private void addMethod(
      String typeName, String method, boolean isRead, JsonNode arguments, JsonNode result) {
    boolean isGet = isRead && fitsQuery(arguments);
    ObjectNode operation =
        document
            .withObjectProperty("paths")
            .putObject("/v1/objects/%s/{object}/%s".formatted(typeName, method))
            .putObject(isGet ? "get" : "post")
            .put("operationId", typeName + "." + method)
            .put("summary", "Calls %s on one %s.".formatted(method, typeName));
    operation.putArray("tags").add(typeName);
    ArrayNode parameters = operation.putArray("parameters");
    for (String shared : isRead ? List.of("Object", "Read") : List.of("Object", "Key", "Home")) {
      parameters.addObject().put("$ref", "#/components/parameters/" + shared);
    }
    if (isGet) {
      List<String> needed =
          arguments.path("required").valueStream().map(JsonNode::asString).toList();
      arguments
          .path("properties")
          .forEachEntry(
              (name, schema) -> addToQuery(parameters, name, schema, needed.contains(name)));
    } else if (!arguments.path("properties").isEmpty()
        || !arguments.path("additionalProperties").isBoolean()) {
      operation.putObject("requestBody").put("required", true);
      setJsonContent(operation.withObjectProperty("requestBody"), arguments);
    }
    ObjectNode responses = operation.putObject("responses");
    setJsonContent(responses.putObject("200").put("description", "The result."), result);
    responses.putObject("4XX").put("$ref", "#/components/responses/Problem");
    responses.putObject("5XX").put("$ref", "#/components/responses/Problem");
  }

  private static boolean fitsQuery(JsonNode arguments) {
    return arguments.path("additionalProperties").isBoolean()
        && arguments.path("properties").valueStream().allMatch(OpenApiDocument::isPlain);
  }

  private static boolean isPlain(JsonNode schema) {
    return schema.path("type").asString("").matches("string|integer|number|boolean");
  }

  private static void addToQuery(
      ArrayNode parameters, String name, JsonNode schema, boolean isNeeded) {
    ObjectNode parameter = parameters.addObject().put("name", name).put("in", "query");
    parameter.put("required", isNeeded).set("schema", PortableSchemas.of(schema));
  }

  private ObjectNode bodyOf(Signature signature) {
    ObjectNode body =
        document.objectNode().put("type", "object").put("additionalProperties", false);
    signature.parameters.forEach(
        (name, type) -> {
          body.withObjectProperty("properties").set(name, schemas.of(type));
          if (isNeeded(type)) {
            body.withArrayProperty("required").add(name);
          }
        });
    return body;
  }

  private static boolean isNeeded(JavaType parameter) {
    return !List.of(Optional.class, OptionalInt.class, OptionalLong.class, OptionalDouble.class)
        .contains(parameter.getRawClass());
  }

  private static void setJsonContent(ObjectNode holder, JsonNode schema) {
    holder
        .putObject("content")
        .putObject("application/json")
        .set("schema", PortableSchemas.of(schema));
  }

  /** The method may be inherited from a generic class, whose variables the type has bound. */
  private static Signature signatureOf(Class<?> type, Method method) {
    TypeFactory types = JsonMapping.VALUES.getTypeFactory();
    TypeBindings generics =
        types.constructType(type).findSuperType(method.getDeclaringClass()).getBindings();
    var parameters = new LinkedHashMap<String, JavaType>();
    for (String name : Signatures.parameterNames(method)) {
      var declared = method.getGenericParameterTypes()[parameters.size()];
      parameters.put(name, types.resolveMemberType(declared, generics));
    }
    return new Signature(
        parameters, types.resolveMemberType(method.getGenericReturnType(), generics));
  }

  private static ObjectNode readBase() {
    try (InputStream in = OpenApiDocument.class.getResourceAsStream("base.json")) {
      return (ObjectNode) JsonMapping.VALUES.readTree(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
