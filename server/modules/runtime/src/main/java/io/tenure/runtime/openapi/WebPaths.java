package io.tenure.runtime.openapi;

import io.tenure.runtime.Exposure;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Describes a type's HTTP handler. Only its code knows which requests it takes, so any is listed.
 */
public final class WebPaths {
  private static final List<String> METHODS = List.of("get", "post", "put", "patch", "delete");

  private WebPaths() {}

  /** Adds nothing if the type has no handler. */
  public static void add(ObjectNode document, String typeName, Exposure exposure) {
    if (!exposure.hasWebHandler()) {
      return;
    }
    ObjectNode path =
        document
            .withObjectProperty("paths")
            .putObject("/v1/http/%s/{object}/{path}".formatted(typeName));
    for (String method : METHODS) {
      ObjectNode operation =
          path.putObject(method)
              .put("operationId", typeName + ".onRequest." + method)
              .put("summary", "Sends a request to the HTTP handler of one %s.".formatted(typeName));
      if (!exposure.publicPaths().isEmpty()) {
        operation.put(
            "description",
            "These paths need no token: " + String.join(", ", exposure.publicPaths()));
      }
      operation.putArray("tags").add(typeName);
      describe(operation, method);
    }
  }

  private static void describe(ObjectNode operation, String method) {
    boolean isRead = method.equals("get");
    ArrayNode parameters = operation.putArray("parameters");
    for (String shared : isRead ? List.of("Object", "Read") : List.of("Object", "Key", "Home")) {
      parameters.addObject().put("$ref", "#/components/parameters/" + shared);
    }
    parameters
        .addObject()
        .put("name", "path")
        .put("in", "path")
        .put("required", true)
        .put("description", "The rest of the path, which may have slashes.")
        .putObject("schema")
        .put("type", "string");
    if (!isRead && !method.equals("delete")) {
      holdAnyBytes(operation.putObject("requestBody"));
    }
    ObjectNode responses = operation.putObject("responses");
    holdAnyBytes(responses.putObject("200").put("description", "The handler's response."));
    holdAnyBytes(
        responses
            .putObject("default")
            .put(
                "description",
                "The handler's response if Tenure-Handled is set, or else a problem."));
  }

  private static void holdAnyBytes(ObjectNode message) {
    ObjectNode schema = message.putObject("content").putObject("*/*").putObject("schema");
    schema.put("type", "string").put("format", "binary");
  }
}
