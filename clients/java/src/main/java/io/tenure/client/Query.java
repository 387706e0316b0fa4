package io.tenure.client;

import io.tenure.api.Json;
import io.tenure.api.spi.SurrogateEscapes;
import java.net.http.HttpRequest;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.core.type.TypeReference;

/**
 * The arguments of a read.
 *
 * @param text what follows the path in the URL
 * @param strings for the header {@code Tenure-Strings}: the names of the strings that a host could
 *     take for JSON. It is empty if there are none
 * @param nulls likewise, for {@code Tenure-Nulls}
 */
record Query(String text, String strings, String nulls) {
  static final Query EMPTY = new Query("", "", "");

  private static final Pattern MAY_BE_JSON = Pattern.compile("\\s*([-\\d\"\\[{]|true|false|null)");

  /**
   * Whatever is a string in JSON goes without its quotes. A null is named in a header, since a
   * query cannot tell it from the text "null".
   *
   * @param jsonNames the arguments that the host is known to read as JSON, and that go as such
   */
  static Query of(Object arguments, Set<String> jsonNames) {
    return encode(arguments, jsonNames, text -> MAY_BE_JSON.matcher(text).lookingAt());
  }

  /**
   * The other arguments of a call with a raw body, which must fare as they would in JSON. With the
   * body's name, the list of strings counts as complete, and the host converts no argument.
   */
  static Query besideBody(String bodyName, Object arguments) {
    Query others = encode(arguments, Set.of(), _ -> true);
    String before = others.strings.isEmpty() ? "" : others.strings + ",";
    return new Query(others.text, before + Encoding.inUrl(bodyName), others.nulls);
  }

  void addHeadersTo(HttpRequest.Builder request) {
    if (!strings.isEmpty()) {
      request.header("Tenure-Strings", strings);
    }
    if (!nulls.isEmpty()) {
      request.header("Tenure-Nulls", nulls);
    }
  }

  private static Query encode(
      Object arguments, Set<String> jsonNames, Predicate<String> needsNaming) {
    var nulls = new StringJoiner(",");
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    var strings = new StringJoiner(",");
    Encoding.JSON
        .readValue(
            SurrogateEscapes.resolve(Encoding.asBody(arguments)),
            new TypeReference<LinkedHashMap<String, Json>>() {})
        .forEach(
            (name, value) -> {
              String json = String.valueOf(value);
              boolean isBare = json.startsWith("\"") && !jsonNames.contains(name);
              String text = isBare ? value.as(String.class) : json;
              if (isBare && needsNaming.test(text)) {
                strings.add(Encoding.inUrl(name));
              }
              if (!json.equals("null") || jsonNames.contains(name)) {
                query.add(Encoding.inUrl(name) + "=" + Encoding.inUrl(text));
              } else {
                nulls.add(Encoding.inUrl(name));
              }
            });
    return new Query(query.toString(), strings.toString(), nulls.toString());
  }
}
