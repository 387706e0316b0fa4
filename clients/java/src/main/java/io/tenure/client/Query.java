package io.tenure.client;

import io.tenure.api.Json;
import io.tenure.api.spi.SurrogateEscapes;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import tools.jackson.core.type.TypeReference;

/**
 * The arguments of a read.
 *
 * @param text what follows the path in the URL
 * @param strings for the header {@code Tenure-Strings}: the names of the strings that a host could
 *     take for JSON. It is empty if there are none
 */
record Query(String text, String strings) {
  private static final Pattern MAY_BE_JSON = Pattern.compile("\\s*([-\\d\"\\[{]|true|false|null)");

  /**
   * Whatever is a string in JSON goes without its quotes. A null is left out, since a query cannot
   * tell it from the text "null", and to an object null and absent are alike.
   *
   * @param jsonNames the arguments that the host is known to read as JSON, and that go as such
   */
  static Query of(Object arguments, Set<String> jsonNames) {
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
              if (isBare && MAY_BE_JSON.matcher(text).lookingAt()) {
                strings.add(Encoding.inUrl(name));
              }
              if (!json.equals("null") || jsonNames.contains(name)) {
                query.add(Encoding.inUrl(name) + "=" + Encoding.inUrl(text));
              }
            });
    return new Query(query.toString(), strings.toString());
  }
}
