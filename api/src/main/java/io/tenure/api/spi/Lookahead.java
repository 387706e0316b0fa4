package io.tenure.api.spi;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.util.TokenBuffer;

/**
 * What a reader must know of a JSON object before it reads the members.
 *
 * <p>Looking ahead takes a copy of the tokens. Only the outermost reader makes one, and it notes
 * the same facts of every object inside. A copy at each level would take the size times the depth.
 * The facts travel as the native id of the object's first token, which JSON has no other use for.
 */
final class Lookahead {
  private final List<String> names = new ArrayList<>(0);
  private String variantName;

  private Lookahead() {}

  /** The parser must be one that {@link #parserFor} has just returned. */
  static Lookahead at(JsonParser in) {
    return (Lookahead) in.getObjectId();
  }

  /**
   * Takes a parser at an object's start, at one of its names or at its end, and returns one at its
   * start.
   */
  static JsonParser parserFor(JsonParser in, DeserializationContext context) {
    if (in.hasToken(JsonToken.START_OBJECT) && in.getObjectId() instanceof Lookahead) {
      return in;
    }
    TokenBuffer copy = context.bufferForInputBuffering(in);
    Deque<Lookahead> open = new ArrayDeque<>();
    if (!in.hasToken(JsonToken.START_OBJECT)) {
      open.push(startObjectIn(copy));
    }
    copyToken(in, copy, open);
    while (!open.isEmpty()) {
      boolean isVariantName =
          in.hasToken(JsonToken.PROPERTY_NAME) && in.currentName().equals(SealedTypes.MEMBER);
      in.nextToken();
      if (isVariantName && open.peek().variantName == null) {
        open.peek().variantName = in.hasToken(JsonToken.VALUE_STRING) ? in.getString() : "";
      }
      copyToken(in, copy, open);
    }
    return copy.asParserOnFirstToken(context, in);
  }

  List<String> names() {
    return names;
  }

  /** The value of {@code "@type"}: null if that is absent, and empty if it is not text. */
  String variantName() {
    return variantName;
  }

  private static void copyToken(JsonParser in, TokenBuffer copy, Deque<Lookahead> open) {
    if (in.hasToken(JsonToken.START_OBJECT)) {
      open.push(startObjectIn(copy));
      return;
    }
    if (in.hasToken(JsonToken.END_OBJECT)) {
      open.pop();
    } else if (in.hasToken(JsonToken.PROPERTY_NAME)) {
      open.peek().names.add(in.currentName());
    }
    copy.copyCurrentEvent(in);
  }

  private static Lookahead startObjectIn(TokenBuffer copy) {
    var facts = new Lookahead();
    copy.writeObjectId(facts);
    copy.writeStartObject();
    copy.writeObjectId(null);
    return facts;
  }
}
