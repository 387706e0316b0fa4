package io.tenure.client;

import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/**
 * Some proxies decode a path, merge its slashes and resolve its dots, which turns the name {@code
 * ann/../bob} into {@code bob}. So a path that is at risk is repeated in a header, and the edge
 * refuses the request if the two differ.
 */
final class PathGuard {
  /** No proxy changes a path of these characters, unless it has an empty segment. */
  private static final Pattern PLAIN = Pattern.compile("(?:/(?:[\\w~-]|%7E)++)++");

  private PathGuard() {}

  /** The target is a path, which a query may follow. */
  static void protect(String target, BiConsumer<String, String> addHeader) {
    String path = target.split("\\?", 2)[0];
    if (!PLAIN.matcher(path).matches()) {
      addHeader.accept("Tenure-Path", path);
    }
  }
}
