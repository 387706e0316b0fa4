package io.tenure.payload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.wire.Methods;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A request for an object's HTTP handler travels as an ordinary call, with a {@link WebCall} for
 * its arguments and a {@link WebAnswer} for its result. So it is routed, limited, retried and
 * recorded under its key like any other.
 */
public final class WebCalls {
  /** The method for a GET or a HEAD. No client can name it, because of its parenthesis. */
  public static final String READ = "onRequest(GET)";

  /** The method for any other request. */
  public static final String WRITE = Methods.WEB_WRITE;

  private static final int MAX_BODY_BYTES = 16 << 20;
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final Pattern NAME = Pattern.compile("[a-z0-9!#$%&'*+.^_`|~-]{1,128}");
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cntrl}&&[^\\t]]");

  /**
   * These frame the response, speak for Tenure, give orders to a proxy, or affect the whole origin,
   * which the console and all other objects share.
   */
  private static final Pattern RESERVED =
      Pattern.compile(
          "content-length|transfer-encoding|connection|keep-alive|upgrade|te|trailer|proxy-.*"
              + "|tenure-.*|access-control-.*|x-content-type-options|x-accel-.*|x-sendfile"
              + "|set-cookie2?|clear-site-data|service-worker-allowed|strict-transport-security"
              + "|alt-svc|nel|report-to");

  /** Cookies belong to the whole origin, and may be those of a proxy that guards the console. */
  private static final Pattern WITHHELD = Pattern.compile("cookie|proxy-authorization|x-http2-.*");

  /** These describe the way that one attempt has taken, and not who sent it. */
  private static final Pattern OF_ONE_ATTEMPT =
      Pattern.compile(
          "host|connection|content-length|transfer-encoding|via|idempotency-key"
              + "|traceparent|tracestate|x-request-id|x-amzn-trace-id");

  private WebCalls() {}

  /** Whether no handler is shown the request header of this name, which is in lower case. */
  public static boolean isWithheld(String name) {
    return WITHHELD.matcher(name).matches();
  }

  public static boolean isMethod(String method) {
    return method.equals(READ) || method.equals(WRITE);
  }

  /**
   * Malformed arguments give a request that is not authorized and has no path, and so is refused.
   */
  public static WebCall requestIn(ByteString arguments) {
    return parse(WebCall.parser(), arguments).orElse(WebCall.getDefaultInstance());
  }

  /** Empty unless the result is a response that may be sent. */
  public static Optional<WebAnswer> answerIn(ByteString result) {
    return parse(WebAnswer.parser(), result).filter(answer -> mistakeIn(answer).isEmpty());
  }

  /** Why this response may not be sent, if it may not. */
  public static Optional<String> mistakeIn(WebAnswer answer) {
    if (answer.getStatus() < 200 || answer.getStatus() > 599) {
      return Optional.of("a response's status is from 200 to 599");
    } else if (answer.getBody().size() > MAX_BODY_BYTES) {
      return Optional.of("a response's body is at most " + (MAX_BODY_BYTES >> 20) + " MiB");
    } else if (hasNoBody(answer.getStatus())
        && (!answer.getBody().isEmpty() || isStreamed(answer))) {
      return Optional.of("a response with status " + answer.getStatus() + " has no body");
    } else if (isStreamed(answer) && !answer.getBody().isEmpty()) {
      return Optional.of("a streamed response has no other body");
    } else if (answer.getEventsAfter() < 0) {
      return Optional.of("an event's number is not negative");
    }
    int bytes = 0;
    for (WebHeader header : answer.getHeadersList()) {
      String name = header.getName();
      bytes += header.getSerializedSize();
      if (bytes > MAX_HEADER_BYTES) {
        return Optional.of("a response's headers are at most " + (MAX_HEADER_BYTES >> 10) + " KiB");
      } else if (!NAME.matcher(name).matches()) {
        return Optional.of("a header's name is one word of ASCII");
      } else if (RESERVED.matcher(name).matches()) {
        return Optional.of("an object may not set the header " + name);
      } else if (CONTROL.matcher(header.getValue()).find()) {
        return Optional.of("the header " + name + " has a line break or another control character");
      }
    }
    return Optional.empty();
  }

  public static boolean isStreamed(WebAnswer answer) {
    return answer.getStreamCase() != WebAnswer.StreamCase.STREAM_NOT_SET;
  }

  public static boolean hasNoBody(int status) {
    return status == 204 || status == 304;
  }

  /**
   * Tells a repeat from another request under the same idempotency key. Headers do not count, since
   * a sender signs and dates each attempt afresh. It is stored, so all versions must agree on it.
   */
  public static long fingerprintOf(ByteString arguments) {
    WebCall call = requestIn(arguments);
    return hashOf(
        String.join("\n", call.getMethod(), call.getPath(), call.getQuery(), ""), call.getBody());
  }

  /** Tells a copy of a request from a repeat that may have another sender. It is stored too. */
  public static long fingerprintOfHeaders(ByteString arguments) {
    return hashOf(
        requestIn(arguments).getHeadersList().stream()
            .filter(header -> !OF_ONE_ATTEMPT.matcher(header.getName()).matches())
            .map(header -> header.getName() + ":" + header.getValue())
            .sorted()
            .collect(joining("\n")),
        ByteString.EMPTY);
  }

  /** Both of those in one. */
  public static long fingerprintOfAll(ByteString arguments) {
    return hashOf(
        fingerprintOf(arguments) + " " + fingerprintOfHeaders(arguments), ByteString.EMPTY);
  }

  private static long hashOf(String head, ByteString body) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(head.getBytes(UTF_8));
      digest.update(body.asReadOnlyByteBuffer());
      return ByteBuffer.wrap(digest.digest()).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /** The message shares its body with the bytes, so looking at its head costs no copy. */
  private static <T> Optional<T> parse(Parser<T> parser, ByteString bytes) {
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(true);
    try {
      return Optional.of(parser.parseFrom(in));
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }
}
