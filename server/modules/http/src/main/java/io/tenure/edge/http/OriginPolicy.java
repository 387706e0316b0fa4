package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT_LANGUAGE;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.REFERER;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.tenure.edge.Code;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Decides which web pages may use a node, against cross-site request forgery and DNS rebinding.
 *
 * <p>A browser sends requests for any page to any address that it can reach, loopback included. It
 * hides the answers from a foreign page, but by then the request has had its effect. So every
 * request is judged here before it is routed, by the headers that a page cannot forge:
 *
 * <ul>
 *   <li>A request that comes from no page, such as curl's or a server's, is served.
 *   <li>So is one from a page that this node served itself.
 *   <li>A page of a listed origin may do anything but change the cluster, and gets CORS headers.
 *   <li>Any other page may only link to this node's own pages.
 * </ul>
 *
 * <p>In DNS rebinding, a foreign site points its own name at this node, and the browser then takes
 * the site's pages for this node's. Only the {@code Host} header gives that away, so it has to be
 * one of the {@link HostNames}. This is not authentication: a program can send any header.
 */
public final class OriginPolicy {
  /** In a list of origins or of host names, it stands for all of them. */
  public static final String ANY = "*";

  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");
  private static final AsciiString FETCH_MODE = AsciiString.cached("sec-fetch-mode");
  private static final AsciiString FETCH_DESTINATION = AsciiString.cached("sec-fetch-dest");
  private static final Pattern PRINTABLE = Pattern.compile("\\p{Print}+");
  private static final String ADMIN = "/v1/admin/";
  private static final List<String> API = List.of("/v1/", "/yjs/");

  private final Set<String> origins = new HashSet<>();
  private final HostNames names;

  /**
   * @param allowedOrigins each like {@code https://app.example}, or {@link #ANY}
   * @throws IllegalArgumentException if one of them is not an origin
   */
  public OriginPolicy(Collection<String> allowedOrigins, HostNames names) {
    Set<String> hosts = new HashSet<>();
    for (String text : allowedOrigins) {
      if (text.equals(ANY)) {
        origins.add(ANY);
      } else {
        Origin origin = Origin.parse(text);
        origins.add(origin.toString());
        hosts.add(origin.host());
      }
    }
    // A proxy may serve a listed origin's pages and this node under one name.
    this.names = names.and(hosts);
  }

  /**
   * Returns normally if the request may be served. A rebound page has no token, so it can read only
   * at a node that asks for none.
   */
  void check(HttpRequest request, boolean needsToken) throws Refusal {
    HttpHeaders headers = request.headers();
    String host = headers.get(HOST, "");
    boolean isFromPage = isFromPage(headers);
    checkHost(host, isFromPage || (!needsToken && mayBeFromBrowser(headers)));
    if (!isFromPage || isFromOwnPage(headers, host) || opensPage(request)) {
      return;
    }
    if (!origins.contains(ANY) && pageOf(headers).filter(this::isListed).isEmpty()) {
      throw new Refusal(
          Code.FORBIDDEN, "pages of other origins may not use this node; see --allow-origin");
    }
    if (request.uri().startsWith(ADMIN) && !isSafe(request)) {
      throw new Refusal(Code.FORBIDDEN, "pages of other origins may not change the cluster");
    }
  }

  /** The part of {@link #check} that holds even for a path which any page may use. */
  void checkHost(HttpHeaders headers, boolean needsToken) throws Refusal {
    checkHost(
        headers.get(HOST, ""), isFromPage(headers) || (!needsToken && mayBeFromBrowser(headers)));
  }

  private void checkHost(String host, boolean mayBeRebound) throws Refusal {
    if (!names.accepts(host, mayBeRebound)) {
      throw new Refusal(Code.FORBIDDEN, "this node does not answer to that Host; see --allow-host");
    }
  }

  /**
   * The header lines that let the page read its response, an error too; or nothing. A beacon always
   * asks for credentials, and is sent only if its preflight allows them. A proxy's cookie may be
   * among them, so only a page that is listed by name can read the answer to such a request.
   */
  String corsHeaders(HttpRequest request) {
    String origin = request.headers().get(ORIGIN);
    if (origin == null || !(origins.contains(origin) || origins.contains(ANY))) {
      return "";
    }
    String allowed =
        origins.contains(origin) || isPreflight(request)
            ? echo("allow-origin", origin) + "access-control-allow-credentials: true\r\n"
            : echo("allow-origin", ANY);
    return allowed
        + "access-control-expose-headers: Tenure-Owner, Tenure-Epoch, Retry-After\r\n"
        + "vary: Origin\r\n";
  }

  /**
   * Allows whatever it asks for. A star would not do, since a request with credentials takes that
   * for a name.
   */
  static EncodedResponse answerToPreflight(HttpRequest request) {
    HttpHeaders headers = request.headers();
    return Responses.PREFLIGHT.with(
        echo("allow-methods", headers.get(ACCESS_CONTROL_REQUEST_METHOD))
            + echo("allow-headers", headers.get(ACCESS_CONTROL_REQUEST_HEADERS, "")));
  }

  /** A header line with what a client has sent, or nothing if no browser would have sent that. */
  private static String echo(String name, String value) {
    return PRINTABLE.matcher(value).matches()
        ? "access-control-" + name + ": " + value + "\r\n"
        : "";
  }

  /** Whether a browser is asking for leave to send the real request. */
  static boolean isPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.headers().contains(ACCESS_CONTROL_REQUEST_METHOD);
  }

  /** A browser says "none" for an address that its user typed. */
  private static boolean isFromPage(HttpHeaders headers) {
    String site = headers.get(FETCH_SITE);
    return headers.contains(ORIGIN)
        || (site == null ? headers.contains(REFERER) : !site.equals("none"));
  }

  /**
   * A page can change Accept-Language, but not remove it. Node's fetch sends it too, but with
   * Sec-Fetch-Mode and no Sec-Fetch-Site, which no browser does and no page can bring about.
   */
  private static boolean mayBeFromBrowser(HttpHeaders headers) {
    return headers.contains(ACCEPT_LANGUAGE)
        && (headers.contains(FETCH_SITE) || !headers.contains(FETCH_MODE));
  }

  /**
   * A plain GET has no Origin. Sec-Fetch-Site then tells, but browsers send it only to loopback and
   * over TLS, which leaves the Referer.
   */
  private static boolean isFromOwnPage(HttpHeaders headers, String host) {
    if (!headers.contains(ORIGIN) && headers.contains(FETCH_SITE)) {
      return headers.get(FETCH_SITE).equals("same-origin");
    }
    return pageOf(headers).filter(page -> page.isServedAt(host)).isPresent();
  }

  private static Optional<Origin> pageOf(HttpHeaders headers) {
    return Origin.of(headers.get(ORIGIN, headers.get(REFERER, "")));
  }

  private boolean isListed(Origin origin) {
    return origins.contains(origin.toString());
  }

  /** Somebody has followed a link to a page. A frame around that page does not count. */
  private static boolean opensPage(HttpRequest request) {
    return isSafe(request)
        && !request.headers().contains(ORIGIN)
        && request.headers().get(FETCH_DESTINATION, "document").equals("document")
        && API.stream().noneMatch(request.uri()::startsWith);
  }

  private static boolean isSafe(HttpRequest request) {
    return request.method().equals(HttpMethod.GET)
        || request.method().equals(HttpMethod.HEAD)
        || isPreflight(request);
  }
}
