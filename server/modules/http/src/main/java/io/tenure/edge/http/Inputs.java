package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.tenure.edge.Code;
import io.tenure.wire.KeySpellings;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.JsonNode;

/** Reads and checks the parts of a request. */
public final class Inputs {
  public static final int MAX_BODY_BYTES = 1 << 20;

  private static final int MAX_NAME_BYTES = 256;
  private static final int MAX_KEY_LENGTH = 128;
  private static final int MAX_TRACE_STATE_LENGTH = 512;
  private static final int MAX_STRINGS_LENGTH = 512;
  private static final int MAX_STRINGS = 32;

  /** No method has more. Thousands fit in a URL, which is parsed before any token is checked. */
  private static final int MAX_PARAMETERS = 256;

  private Inputs() {}

  /** "type/name", from two segments of a path. */
  static String object(String rawType, String rawName) throws Refusal {
    return type(rawType) + "/" + name(decode(rawName));
  }

  public static String name(String name) throws Refusal {
    if (name.isEmpty() || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw Refusal.badRequest("a name is 1 to " + MAX_NAME_BYTES + " bytes of UTF-8");
    }
    return name;
  }

  /** A handler that resolved dots could be led from a public path to a private one. */
  public static void checkHandlersPath(String rawPath) throws Refusal {
    for (String segment : decode(rawPath).split("/", -1)) {
      if (segment.equals(".") || segment.equals("..")) {
        throw Refusal.badRequest("no segment of the path may be '.' or '..'");
      }
    }
  }

  static String type(String rawType) throws Refusal {
    String type = decode(rawType);
    if (type.contains("/") || type.length() > MAX_NAME_BYTES) {
      throw new Refusal(Code.UNKNOWN_TYPE, "there is no such type");
    }
    return type;
  }

  static String method(String method) throws Refusal {
    // A parenthesis marks a call that only the edge may make, such as a deletion.
    // JSON can spell a lone surrogate, which no link can carry.
    if (method.isEmpty()
        || method.indexOf('(') >= 0
        || method.length() > MAX_NAME_BYTES
        || (!isPlain(method) && !UTF_8.newEncoder().canEncode(method))) {
      throw new Refusal(Code.UNKNOWN_METHOD, "there is no such method");
    }
    return method;
  }

  /** ASCII with no escapes, as nearly everything is. */
  private static boolean isPlain(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) == '%' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  /** Empty if none was given. */
  static String key(String key) throws Refusal {
    if (key == null) {
      return "";
    }
    boolean isSound = !key.isEmpty() && isShortEnough(key);
    for (int i = 0; isSound && i < key.length(); i++) {
      isSound = key.charAt(i) > ' ' && key.charAt(i) <= '~';
    }
    if (!isSound) {
      throw Refusal.badRequest(
          "an idempotency key is 1 to " + MAX_KEY_LENGTH + " visible ASCII characters");
    }
    return key;
  }

  /** Quotes do not count, nor do the escapes within them, which can double a key's length. */
  private static boolean isShortEnough(String key) {
    return key.length() <= MAX_KEY_LENGTH
        || (key.length() <= 2 * MAX_KEY_LENGTH + 2
            && KeySpellings.usual(key).length() <= MAX_KEY_LENGTH);
  }

  /** Calls and sockets keep the region that they ask for, so it must be short. */
  static String home(String header) throws Refusal {
    if (header.length() > MAX_NAME_BYTES) {
      throw Refusal.badRequest("Tenure-Home must be the name of a region");
    }
    return header;
  }

  /** Null if none was given, or one that is longer than W3C Trace Context asks us to pass on. */
  static String traceState(String header) {
    return header == null || header.length() > MAX_TRACE_STATE_LENGTH ? null : header;
  }

  /** The names in the header Tenure-Strings. A waiting call keeps them, so they must be few. */
  static List<String> strings(String header) throws Refusal {
    return names(header, "Tenure-Strings");
  }

  private static List<String> names(String header, String headerName) throws Refusal {
    if (header == null) {
      return List.of();
    }
    String[] encoded = header.split(",", MAX_STRINGS + 1);
    if (header.length() > MAX_STRINGS_LENGTH || encoded.length > MAX_STRINGS) {
      throw Refusal.badRequest(headerName + " is too long");
    }
    List<String> names = new ArrayList<>();
    for (String name : encoded) {
      names.add(decode(name.strip()));
    }
    return names;
  }

  // A quorum read is right whatever the clocks do. Off because it took 37 to 87 ms, against 2 ms
  // from the lease. A client asks for it if a hypervisor may stop all of a host's clocks. See
  // journal/leases.md.
  static boolean isQuorumRead(String header) throws Refusal {
    if (header != null && !header.equalsIgnoreCase("quorum") && !header.equalsIgnoreCase("lease")) {
      throw Refusal.badRequest("Tenure-Read must be 'quorum' or 'lease'");
    }
    return "quorum".equalsIgnoreCase(header);
  }

  static OptionalLong after(Map<String, String> query) throws Refusal {
    return number(query, "after", "the number of an event");
  }

  static OptionalLong generation(Map<String, String> query) throws Refusal {
    return number(query, "generation", "the one in a hello frame, or 0 if that had none");
  }

  private static OptionalLong number(Map<String, String> query, String name, String meaning)
      throws Refusal {
    String text = query.get(name);
    if (text != null && !text.matches("[0-9]{1,18}")) {
      throw Refusal.badRequest("'" + name + "' must be " + meaning);
    }
    return text == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(text));
  }

  /** The size of a page of a listing. */
  static int limit(Map<String, String> query) throws Refusal {
    String limit = query.getOrDefault("limit", "100");
    if (!limit.matches("[1-9][0-9]{0,2}|1000")) {
      throw Refusal.badRequest("'limit' is a number from 1 to 1000");
    }
    return Integer.parseInt(limit);
  }

  /** The region in the body of a request to move an object. */
  static String homeIn(ByteString body) throws Refusal {
    try {
      JsonNode home = Responses.JSON.readTree(body.toByteArray()).path("home");
      if (home.isString()) {
        return home.asString();
      }
    } catch (JacksonException _) {
      // It is refused below.
    }
    throw Refusal.badRequest("the body must be like {\"home\": \"REGION\"}");
  }

  /** Null if none was given. */
  public static String accessToken(Map<String, String> query) {
    return query.get("access_token");
  }

  /** What follows this prefix in one of the subprotocols that a WebSocket offers, or null. */
  static String subprotocol(HttpHeaders headers, String prefix) {
    for (String header : headers.getAll(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL)) {
      for (String offered : header.split(",", -1)) {
        if (offered.strip().startsWith(prefix)) {
          return offered.strip().substring(prefix.length());
        }
      }
    }
    return null;
  }

  static boolean wantsPresence(Map<String, String> query) throws Refusal {
    String presence = query.getOrDefault("presence", "false");
    if (!Set.of("", "1", "true", "0", "false").contains(presence)) {
      throw Refusal.badRequest("'presence' needs no value, or else true or false");
    }
    return !presence.equals("false") && !presence.equals("0");
  }

  /**
   * A JSON object whose values are all strings, but for those that are null.
   *
   * @param nulls the header Tenure-Nulls, which names those, or null
   */
  static ByteString argumentsIn(String query, String nulls) throws Refusal {
    if (query.isEmpty() && nulls == null) {
      return ByteString.EMPTY;
    }
    Map<String, String> arguments = parameters(query);
    for (String name : names(nulls, "Tenure-Nulls")) {
      if (arguments.put(name, null) != null) {
        throw Refusal.badRequest("'" + name + "' is given twice");
      }
    }
    return objectOf(arguments);
  }

  /** A mapper would cost five times as much. Decoded text has no lone surrogates to escape. */
  private static ByteString objectOf(Map<String, String> parameters) {
    JsonStringEncoder escapes = JsonStringEncoder.getInstance();
    var json = new StringBuilder("{");
    parameters.forEach(
        (name, value) -> {
          escapes.quoteAsString(name, json.append(json.length() == 1 ? "\"" : ",\""));
          if (value == null) {
            json.append("\":null");
          } else {
            escapes.quoteAsString(value, json.append("\":\""));
            json.append('"');
          }
        });
    return ByteString.copyFromUtf8(json.append('}').toString());
  }

  /** The parameters of a socket's URL that are meant for its object, as a JSON object. */
  static ByteString socketParameters(Map<String, String> query) {
    Map<String, String> parameters = new LinkedHashMap<>(query);
    parameters.keySet().removeAll(Set.of("after", "generation", "presence", "access_token"));
    return objectOf(parameters);
  }

  /** The same for a raw socket, of whose parameters Tenure reads only the token. */
  static ByteString rawSocketParameters(Map<String, String> query) {
    Map<String, String> parameters = new LinkedHashMap<>(query);
    parameters.remove("access_token");
    return objectOf(parameters);
  }

  public static Map<String, String> parameters(String query) throws Refusal {
    Map<String, String> parameters = new LinkedHashMap<>();
    String[] pairs = query.replace('+', ' ').split("&", MAX_PARAMETERS + 1);
    if (pairs.length > MAX_PARAMETERS) {
      throw Refusal.badRequest("a query has at most " + MAX_PARAMETERS + " parameters");
    }
    for (String pair : pairs) {
      String[] parts = pair.split("=", 2);
      String name = decode(parts[0]);
      if (!pair.isEmpty()
          && parameters.put(name, parts.length > 1 ? decode(parts[1]) : "") != null) {
        throw Refusal.badRequest("'" + name + "' is given twice");
      }
    }
    return parameters;
  }

  /** Strict, since a lenient decoder would give different byte strings the same name. */
  public static String decode(String raw) throws Refusal {
    if (isPlain(raw)) {
      return raw;
    }
    byte[] bytes = new byte[raw.length()];
    int length = 0;
    int i = 0;
    while (i < raw.length()) {
      char next = raw.charAt(i++);
      if (next == '%') {
        if (i + 2 > raw.length()
            || !HexFormat.isHexDigit(raw.charAt(i))
            || !HexFormat.isHexDigit(raw.charAt(i + 1))) {
          throw Refusal.badRequest("the URL has a malformed percent escape");
        }
        next = (char) HexFormat.fromHexDigits(raw, i, i + 2);
        i += 2;
      }
      bytes[length++] = (byte) next;
    }
    ByteString decoded = UnsafeByteOperations.unsafeWrap(bytes, 0, length);
    if (!decoded.isValidUtf8()) {
      throw Refusal.badRequest("the URL is not UTF-8");
    }
    return decoded.toStringUtf8();
  }
}
