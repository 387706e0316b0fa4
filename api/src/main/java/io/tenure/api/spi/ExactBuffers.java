package io.tenure.api.spi;

import tools.jackson.core.FormatSchema;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.InjectableValues;
import tools.jackson.databind.cfg.DeserializationContexts;
import tools.jackson.databind.deser.DeserializationContextExt;
import tools.jackson.databind.deser.DeserializerCache;
import tools.jackson.databind.deser.DeserializerFactory;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Jackson copies tokens into a buffer when it cannot use them yet, for instance until it has found
 * an object's type member. This keeps the rules of an {@link ExactNumberParser} on the copies, and
 * holds them to a {@link CopyBudget}.
 */
final class ExactBuffers extends DeserializationContexts {
  private static final long serialVersionUID = 1;

  ExactBuffers() {}

  private ExactBuffers(
      TokenStreamFactory streams, DeserializerFactory deserializers, DeserializerCache cache) {
    super(streams, deserializers, cache);
  }

  @Override
  protected DeserializationContexts forMapper(
      Object mapper,
      TokenStreamFactory streams,
      DeserializerFactory deserializers,
      DeserializerCache cache) {
    return new ExactBuffers(streams, deserializers, cache);
  }

  @Override
  public DeserializationContextExt createContext(
      DeserializationConfig config, FormatSchema schema, InjectableValues injected) {
    return new DeserializationContextExt(
        _streamFactory, _deserializerFactory, _cache, config, schema, injected) {
      private final CopyBudget budget = new CopyBudget();

      // The parser with which the reading began. Later ones may be chains of several.
      private JsonParser first;

      @Override
      public DeserializationContextExt assignParser(JsonParser parser) {
        first = parser;
        return super.assignParser(parser);
      }

      @Override
      public TokenBuffer bufferForInputBuffering(JsonParser source) {
        return new Buffer(
            source, this, first, getAttribute(CopyBudget.class) == null ? null : budget);
      }
    };
  }

  private static final class Buffer extends TokenBuffer {
    private final JsonParser original;

    /** Null if this reading has none. */
    private final CopyBudget budget;

    Buffer(JsonParser source, ObjectReadContext context, JsonParser original, CopyBudget budget) {
      super(source, context);
      this.original = original;
      this.budget = budget;
    }

    @Override
    public void copyCurrentStructure(JsonParser in) {
      super.copyCurrentStructure(
          budget == null ? in : budget.counting(in, original == null ? in : original));
    }

    /** Jackson would keep an integer as an int, which has no negative zero. */
    @Override
    public void copyCurrentEvent(JsonParser in) {
      if (in.hasToken(JsonToken.VALUE_NUMBER_INT) && in.getString().equals("-0")) {
        _appendValue(JsonToken.VALUE_NUMBER_INT, "-0");
      } else {
        super.copyCurrentEvent(in);
      }
    }

    @Override
    public JsonParser asParser() {
      return ExactNumberParser.like(original, super.asParser());
    }

    @Override
    public JsonParser asParser(ObjectReadContext context) {
      return ExactNumberParser.like(original, super.asParser(context));
    }

    @Override
    public JsonParser asParser(ObjectReadContext context, JsonParser source) {
      return ExactNumberParser.like(original, super.asParser(context, source));
    }
  }
}
