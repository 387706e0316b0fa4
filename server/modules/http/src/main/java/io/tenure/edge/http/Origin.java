package io.tenure.edge.http;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a web page comes from, as in RFC 6454.
 *
 * @param port with its colon, or empty if it is the scheme's default
 */
record Origin(String scheme, String host, String port) {
  private static final Pattern URL =
      Pattern.compile("([a-z][a-z0-9+.-]*)://([a-z0-9._-]+|\\[[0-9a-f:.]+\\])(:[0-9]{1,5})?(/.*)?");

  private static final Set<String> NODE_SCHEMES = Set.of("http", "https", "ws", "wss");

  /** The origin of a URL. It is empty for anything else, such as the "null" of a sandboxed page. */
  static Optional<Origin> of(String url) {
    Matcher parts = URL.matcher(url.toLowerCase(Locale.ROOT));
    if (!parts.matches()) {
      return Optional.empty();
    }
    String scheme = parts.group(1);
    String port = parts.group(3);
    boolean isDefault =
        port == null
            || port.equals(scheme.equals("https") || scheme.equals("wss") ? ":443" : ":80");
    return Optional.of(new Origin(scheme, parts.group(2), isDefault ? "" : port));
  }

  /** Reads what an operator wrote. A path is refused, since it would seem to limit something. */
  static Origin parse(String text) {
    return of(text)
        .filter(_ -> text.matches("[^/]*//[^/]*/?"))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "'%s' is not an origin, like https://app.example:8443".formatted(text)));
  }

  /**
   * The scheme is not compared, because a proxy in front of the node may be the end of TLS. Some
   * native libraries give a socket's own address as their origin, which no page can have.
   */
  boolean isServedAt(String hostHeader) {
    return NODE_SCHEMES.contains(scheme)
        && of(scheme + "://" + hostHeader).equals(Optional.of(this));
  }

  @Override
  public String toString() {
    return scheme + "://" + host + port;
  }
}
