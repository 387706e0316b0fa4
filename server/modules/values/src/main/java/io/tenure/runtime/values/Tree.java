package io.tenure.runtime.values;

import io.tenure.runtime.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** A JSON value whose numbers keep their digits. Each one's {@code toString} is its JSON. */
public sealed interface Tree {
  /** As deep as TypeScript stores. */
  int MOST_DEPTH = 502;

  Tree NULL = new Literal("null");

  record Text(String value) implements Tree {
    @Override
    public String toString() {
      return JsonText.quote(value, new StringBuilder()).toString();
    }
  }

  /** A number, true, false or null. */
  record Literal(String json) implements Tree {
    public boolean isBoolean() {
      return json.equals("true") || json.equals("false");
    }

    public boolean isNumber() {
      return !isBoolean() && !equals(NULL);
    }

    @Override
    public String toString() {
      return json;
    }
  }

  record Items(List<Tree> all) implements Tree {
    @Override
    public String toString() {
      return Tree.write(this, new StringBuilder()).toString();
    }
  }

  record Members(Map<String, Tree> byName) implements Tree {
    @Override
    public String toString() {
      return Tree.write(this, new StringBuilder()).toString();
    }
  }

  private static StringBuilder write(Tree tree, StringBuilder json) {
    String comma = "";
    if (tree instanceof Items(List<Tree> items)) {
      json.append('[');
      for (Tree item : items) {
        write(item, json.append(comma));
        comma = ",";
      }
      return json.append(']');
    } else if (tree instanceof Members(Map<String, Tree> members)) {
      json.append('{');
      for (Map.Entry<String, Tree> member : members.entrySet()) {
        write(member.getValue(), JsonText.quote(member.getKey(), json.append(comma)).append(':'));
        comma = ",";
      }
      return json.append('}');
    }
    return json.append(tree);
  }

  /**
   * Takes one whole JSON value.
   *
   * @throws IllegalArgumentException if it is too deep, or an object has a name twice
   */
  static Tree parse(String json) {
    try (JsonParser in = JsonText.FACTORY.createParser(ObjectReadContext.empty(), json)) {
      in.nextToken();
      return read(in, 0);
    }
  }

  private static Tree read(JsonParser in, int depth) {
    if (depth > MOST_DEPTH) {
      throw new IllegalArgumentException("it is nested too deeply");
    } else if (in.currentToken() == JsonToken.START_ARRAY) {
      List<Tree> items = new ArrayList<>();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        items.add(read(in, depth + 1));
      }
      return new Items(items);
    } else if (in.currentToken() == JsonToken.START_OBJECT) {
      Map<String, Tree> members = new LinkedHashMap<>();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        in.nextToken();
        if (members.put(name, read(in, depth + 1)) != null) {
          throw new IllegalArgumentException(
              "it has the member '%s' twice".formatted(Limits.shorten(name)));
        }
      }
      return new Members(members);
    }
    return in.currentToken() == JsonToken.VALUE_STRING
        ? new Text(in.getString())
        : new Literal(in.getString());
  }
}
