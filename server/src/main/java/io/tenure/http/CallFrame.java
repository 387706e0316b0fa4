package io.tenure.http;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** What a client sent up a socket. The arguments are cut out as they are, for the host to read. */
final class CallFrame {
  /** As JSON, to be echoed. It is kept even if the rest is unsound, so the error can name it. */
  String id = "null";

  String method;
  ByteString arguments = ByteString.EMPTY;
  String key;

  private String kind;
  private String mistake;

  void read(byte[] text) throws Refusal {
    try (JsonParser parser = Responses.JSON.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw Refusal.badRequest("a frame is one JSON object");
      }
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        readMember(name, parser, text);
        parser.skipChildren();
      }
      if (parser.nextToken() != null) {
        throw Refusal.badRequest("a frame is one JSON object");
      }
    } catch (JacksonException malformed) {
      throw Refusal.badRequest("malformed JSON: " + malformed.getOriginalMessage());
    }
    check();
  }

  private void readMember(String name, JsonParser parser, byte[] text) {
    JsonToken token = parser.currentToken();
    switch (name) {
      case "t" -> kind = string(name, parser);
      case "method" -> method = string(name, parser);
      case "key" -> key = string(name, parser);
      case "id" -> {
        if (token.isNumeric()) {
          id = parser.getString();
        } else if (token == JsonToken.VALUE_STRING) {
          id = Responses.JSON.writeValueAsString(parser.getString());
        }
      }
      case "args" -> {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        if (token == JsonToken.START_OBJECT && start >= 0) {
          int end = (int) parser.skipChildren().currentTokenLocation().getByteOffset() + 1;
          arguments = ByteString.copyFrom(text, start, end - start);
        } else if (token != JsonToken.VALUE_NULL) {
          mistake = "'args' must be an object";
        }
      }
      default -> {}
    }
  }

  private String string(String name, JsonParser parser) {
    if (parser.currentToken() == JsonToken.VALUE_STRING) {
      return parser.getString();
    }
    if (parser.currentToken() != JsonToken.VALUE_NULL) {
      mistake = "'" + name + "' must be a string";
    }
    return null;
  }

  private void check() throws Refusal {
    if (mistake != null) {
      throw Refusal.badRequest(mistake);
    }
    if (!"call".equals(kind) || id.equals("null") || method == null) {
      throw Refusal.badRequest(
          "a frame looks like {\"t\":\"call\",\"id\":1,\"method\":…,\"args\":{…}}");
    }
    if (arguments.size() > Inputs.MAX_BODY_BYTES) {
      throw new Refusal(Code.TOO_LARGE, "a call's arguments are at most 1 MiB");
    }
    method = Inputs.method(method);
    key = Inputs.key(key);
  }
}
