package io.tenure.admin;

import io.tenure.runtime.outgoing.AcceptedJson;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Reads a page of dead letters. Their payloads stay text, because a client may have put a number of
 * any size or a value of any depth there.
 */
final class LetterPages {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Around a payload are the page, its list, a letter, and its message, effect or failure. */
  private static final int PAYLOAD_DEPTH = 4;

  private LetterPages() {}

  static JsonNode parse(String page) {
    try (JsonParser in = AcceptedJson.parserOf(page)) {
      return in.nextToken() == null ? NODES.missingNode() : read(page, in, 0);
    }
  }

  private static JsonNode read(String page, JsonParser in, int depth) {
    JsonToken token = in.currentToken();
    if (depth == PAYLOAD_DEPTH && token.isStructStart()) {
      int start = (int) in.currentTokenLocation().getCharOffset();
      int end = (int) in.skipChildren().currentTokenLocation().getCharOffset() + 1;
      // A line can break only between the tokens of JSON.
      return asText(page.substring(start, end).replaceAll("[\\r\\n\\t]", ""));
    }
    return switch (token) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name; (name = in.nextName()) != null; ) {
          in.nextToken();
          object.set(name, read(page, in, depth + 1));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          array.add(read(page, in, depth + 1));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.stringNode(in.getString());
      case VALUE_NULL -> NODES.nullNode();
      case VALUE_NUMBER_INT ->
          depth < PAYLOAD_DEPTH ? NODES.numberNode(in.getLongValue()) : asText(in.getString());
      default -> asText(in.getString());
    };
  }

  private static JsonNode asText(String json) {
    return NODES.rawValueNode(new RawValue(json));
  }
}
