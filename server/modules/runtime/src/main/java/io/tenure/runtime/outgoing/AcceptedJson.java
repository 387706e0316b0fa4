package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.runtime.Violation;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads JSON that an object has produced and that must now be given back to an object. Its size was
 * limited when it was accepted, and it is too late to refuse it. So no limit on depth or on lengths
 * applies, and a member may occur twice.
 */
public final class AcceptedJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(Integer.MAX_VALUE)
                          .maxNumberLength(Integer.MAX_VALUE)
                          .maxNameLength(Integer.MAX_VALUE)
                          .build())
                  // The table of names refuses a text in which too many have the same hash.
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .build();

  private AcceptedJson() {}

  public static JsonParser parserOf(String json) {
    return MAPPER.createParser(json);
  }

  static Json value(String json) {
    return MAPPER.readValue(json, Json.class);
  }

  static Map<String, Json> members(ByteString json) {
    return MAPPER.readValue(json.toStringUtf8(), new TypeReference<>() {});
  }

  /** An object's own serializer may write any text, which could then never be given back. */
  static ByteString accept(ByteString json, String what) {
    try (JsonParser in = MAPPER.createParser(json.toStringUtf8())) {
      if (in.nextToken() != null && in.skipChildren().nextToken() == null) {
        return json;
      }
      throw new Violation(what + " is not one JSON value");
    } catch (JacksonException e) {
      throw new Violation(what + " is not well-formed JSON", e);
    }
  }
}
