package io.tenure.api.spi;

import io.tenure.api.Json;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.SerializableString;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationContext;

/**
 * A view of a parser that hides chosen members of objects, and keeps their values. Nested objects
 * share one filter, since one for each level would take the size times the depth.
 */
final class MemberFilter extends JsonParserDelegate {
  private record Level(
      int depth,
      Predicate<String> isHidden,
      Map<String, Json> values,
      DeserializationContext context) {}

  private final Deque<Level> levels = new ArrayDeque<>();

  /** How many objects have begun since the filter was made, less those that have ended. */
  private int depth;

  private MemberFilter(JsonParser in) {
    super(in);
  }

  static MemberFilter over(JsonParser in) {
    return in instanceof MemberFilter filter ? filter : new MemberFilter(in);
  }

  /**
   * Hides members of the object at whose start, or at one of whose names, the parser stands. The
   * map that is returned fills as the object is read.
   */
  Map<String, Json> holdBack(Predicate<String> isHidden, DeserializationContext context) {
    var level = new Level(depth, isHidden, new LinkedHashMap<>(), context);
    levels.push(level);
    if (hasToken(JsonToken.PROPERTY_NAME)) {
      arriveAt(JsonToken.PROPERTY_NAME);
    }
    return level.values;
  }

  @Override
  public JsonToken nextToken() {
    return arriveAt(delegate.nextToken());
  }

  private JsonToken arriveAt(JsonToken first) {
    JsonToken token = first;
    Level level = levels.peek();
    boolean isFiltered = level != null && level.depth == depth;
    while (isFiltered && token == JsonToken.PROPERTY_NAME && level.isHidden.test(currentName())) {
      String name = currentName();
      boolean isNull = delegate.nextToken() == JsonToken.VALUE_NULL;
      level.values.put(name, isNull ? null : level.context.readValue(delegate, Json.class));
      token = delegate.nextToken();
    }
    if (token == JsonToken.START_OBJECT) {
      depth++;
    } else if (token == JsonToken.END_OBJECT) {
      depth--;
      if (isFiltered) {
        levels.pop();
      }
    }
    return token;
  }

  @Override
  public JsonParser skipChildren() {
    boolean isObject = hasToken(JsonToken.START_OBJECT);
    delegate.skipChildren();
    if (isObject) {
      arriveAt(JsonToken.END_OBJECT);
    }
    return this;
  }

  @Override
  public JsonToken nextValue() {
    JsonToken token = nextToken();
    return token == JsonToken.PROPERTY_NAME ? nextToken() : token;
  }

  @Override
  public String nextName() {
    return nextToken() == JsonToken.PROPERTY_NAME ? currentName() : null;
  }

  @Override
  public boolean nextName(SerializableString expected) {
    return expected.getValue().equals(nextName());
  }

  @Override
  public int nextNameMatch(PropertyNameMatcher matcher) {
    nextToken();
    return currentNameMatch(matcher);
  }
}
