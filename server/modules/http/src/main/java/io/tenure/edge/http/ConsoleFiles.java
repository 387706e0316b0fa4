package io.tenure.edge.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * The web console's static files. They are the same in every cluster and hold no secrets, so they
 * are served without a token. The page gets all its data from the admin paths, which do need one.
 */
final class ConsoleFiles {
  /**
   * The page shows names that clients chose, and holds an admin token. So it may run only this
   * node's scripts and talk only to this node, it may not turn a string into markup (Trusted
   * Types), and no other page may frame it or keep a handle on its window.
   */
  private static final String PROTECTIVE_HEADERS =
      "content-security-policy: default-src 'none'; script-src 'self'; style-src 'self';"
          + " connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'\r\n"
          + "cross-origin-opener-policy: same-origin\r\n"
          + "x-content-type-options: nosniff\r\n";

  private static final EncodedResponse PAGE = load("index.html", "text/html");
  private static final Map<String, EncodedResponse> BY_PATH =
      Map.of(
          "/console", PAGE,
          "/console/", PAGE,
          "/console/style.css", load("style.css", "text/css"),
          "/console/main.js", load("main.js", "text/javascript"),
          "/console/admin.js", load("admin.js", "text/javascript"),
          "/console/cluster.js", load("cluster.js", "text/javascript"),
          "/console/sql.js", load("sql.js", "text/javascript"),
          "/console/objects.js", load("objects.js", "text/javascript"),
          "/console/traffic.js", load("traffic.js", "text/javascript"),
          "/console/dom.js", load("dom.js", "text/javascript"));

  private ConsoleFiles() {}

  static boolean has(String path) {
    return BY_PATH.containsKey(path);
  }

  static EncodedResponse at(String path) {
    return BY_PATH.get(path);
  }

  private static EncodedResponse load(String name, String type) {
    try (InputStream file = ConsoleFiles.class.getResourceAsStream("console/" + name)) {
      String lines = EncodedResponse.firstLines(200, type + "; charset=utf-8");
      return EncodedResponse.of(lines + PROTECTIVE_HEADERS, file.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
