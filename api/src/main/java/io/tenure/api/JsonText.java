package io.tenure.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.RawText;
import java.io.ByteArrayOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.UTF8JsonGenerator;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/** Carries {@link Json} through Jackson as text, so that no number is ever converted. */
final class JsonText {
  /** It is for the parser to limit the depth of what is copied. */
  private static final JsonFactory COPIES =
      JsonMapping.VALUES
          .tokenStreamFactory()
          .rebuild()
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
          .build();

  private JsonText() {}

  static final class Writer extends ValueSerializer<Json> {
    @Override
    public void serialize(Json value, JsonGenerator out, SerializationContext context) {
      if (out instanceof UTF8JsonGenerator) {
        // It would encode a string one character at a time.
        byte[] text = value.toString().getBytes(UTF_8);
        out.writeRawValue(new RawText().of(text, 0, text.length));
      } else {
        out.writeRawValue(value.toString());
      }
    }
  }

  static final class Reader extends ValueDeserializer<Json> {
    @Override
    public Json deserialize(JsonParser in, DeserializationContext context) {
      // Writing bytes rather than characters escapes lone surrogates, which UTF-8 cannot carry.
      var text = new ByteArrayOutputStream(0);
      try (JsonGenerator out = COPIES.createGenerator(ObjectWriteContext.empty(), text)) {
        int depth = copyToken(in, out);
        while (depth > 0) {
          in.nextToken();
          depth += copyToken(in, out);
        }
      }
      return new Json(text.toString(UTF_8));
    }

    /** Returns the change in depth. */
    private static int copyToken(JsonParser in, JsonGenerator out) {
      JsonToken token = in.currentToken();
      if (token.isNumeric()) {
        out.writeNumber(in.getString());
      } else {
        out.copyCurrentEvent(in);
      }
      return token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
    }
  }
}
