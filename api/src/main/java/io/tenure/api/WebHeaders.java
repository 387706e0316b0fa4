package io.tenure.api;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The headers of a request or a response are an immutable list, with names in lower case. */
final class WebHeaders {
  private WebHeaders() {}

  static List<Map.Entry<String, String>> plus(
      List<Map.Entry<String, String>> headers, String name, String value) {
    var added = Map.entry(name.toLowerCase(Locale.ROOT), value);
    return Stream.concat(headers.stream(), Stream.of(added)).toList();
  }

  static List<Map.Entry<String, String>> minus(
      List<Map.Entry<String, String>> headers, String name) {
    return headers.stream().filter(it -> !it.getKey().equalsIgnoreCase(name)).toList();
  }

  static Optional<String> first(List<Map.Entry<String, String>> headers, String name) {
    return headers.stream()
        .filter(it -> it.getKey().equalsIgnoreCase(name))
        .map(Map.Entry::getValue)
        .findFirst();
  }
}
