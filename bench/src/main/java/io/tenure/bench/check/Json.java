package io.tenure.bench.check;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Answers are read token by token: trees of them would be most of the generator's garbage. */
public final class Json {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();

  private Json() {}

  /** Returns a parser that stands on the first token. */
  public static JsonParser open(byte[] bytes, int length) {
    return open(bytes, 0, length);
  }

  public static JsonParser open(byte[] bytes, int from, int length) {
    JsonParser json = FACTORY.createParser(ObjectReadContext.empty(), bytes, from, length);
    json.nextToken();
    return json;
  }

  /** Moves to the next member's value and returns its name, or null at the end of the object. */
  public static String nextMember(JsonParser json) {
    String name = json.nextName();
    if (name != null) {
      json.nextToken();
    }
    return name;
  }

  public static int number(JsonParser json) {
    expect(json, JsonToken.VALUE_NUMBER_INT);
    return json.getIntValue();
  }

  public static void expect(JsonParser json, JsonToken token) {
    if (json.currentToken() != token) {
      throw new WrongAnswer("expected %s, found %s".formatted(token, json.currentToken()));
    }
  }
}
