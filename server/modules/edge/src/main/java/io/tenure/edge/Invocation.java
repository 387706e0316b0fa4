package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.opentelemetry.api.trace.Span;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.CallBody;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.EraseRequest;
import io.tenure.wire.Methods;
import java.util.List;

/**
 * What a client asks of an object.
 *
 * @param body its key is the client's, or empty
 * @param fromQuery it came as a GET, so it may not write and every argument is a string
 * @param home the region for the object if it is new, or empty for the edge's own
 * @param quorum a read is to be confirmed by storage instead of by the lease
 * @param caller the default instance if the edge asks for no tokens. Reads share one call only if
 *     they are equal in this too, because an object may answer each caller differently
 * @param span the edge's span if the call is traced. No two are equal, so a traced read is not
 *     shared
 * @param strings the names of the arguments in the query that are meant as strings
 * @param bytesArgument the name of the argument that came as plain bytes, or empty
 */
public record Invocation(
    CallBody body,
    boolean fromQuery,
    String home,
    boolean quorum,
    CallerInfo caller,
    Span span,
    List<String> strings,
    String bytesArgument) {

  public Invocation(CallBody body, boolean fromQuery) {
    this(
        body,
        fromQuery,
        "",
        false,
        CallerInfo.getDefaultInstance(),
        Tracing.UNTRACED,
        List.of(),
        "");
  }

  public Invocation(
      String object,
      String method,
      ByteString arguments,
      boolean fromQuery,
      String key,
      String home,
      boolean quorum,
      CallerInfo caller,
      Span span,
      List<String> strings,
      String bytesArgument) {
    this(
        CallBody.of(object, method, key, arguments),
        fromQuery,
        home,
        quorum,
        caller,
        span,
        strings,
        bytesArgument);
  }

  public Invocation(
      String object,
      String method,
      ByteString arguments,
      boolean fromQuery,
      String key,
      String home,
      boolean quorum,
      CallerInfo caller,
      Span span) {
    this(object, method, arguments, fromQuery, key, home, quorum, caller, span, List.of(), "");
  }

  public Invocation(
      String object,
      String method,
      ByteString arguments,
      boolean fromQuery,
      String key,
      String home,
      boolean quorum) {
    this(
        object,
        method,
        arguments,
        fromQuery,
        key,
        home,
        quorum,
        CallerInfo.getDefaultInstance(),
        Tracing.UNTRACED);
  }

  /** Runs no code: it creates the object if need be, and learns the number of its last event. */
  public static Invocation join(String object, String home) {
    return new Invocation(object, "", ByteString.EMPTY, false, "", home, false);
  }

  /** A {@link #join} for those who may only read. It need not create the object. */
  public static Invocation joinAsReader(String object, String home) {
    return join(object, home).by(CallerInfo.newBuilder().setReadOnly(true).build());
  }

  /** An operator's deletion of the object. The key may be empty. */
  public static Invocation delete(String object, String key) {
    return new Invocation(object, Methods.DELETE, ByteString.EMPTY, false, key, "", false);
  }

  public static Invocation erase(String object, EraseRequest request) {
    return new Invocation(object, Methods.ERASE, request.toByteString(), false, "", "", false);
  }

  /** An operator's end to the object's quarantine. The key may be empty. */
  public static Invocation endQuarantine(String object, String key) {
    return new Invocation(object, Methods.END_QUARANTINE, ByteString.EMPTY, false, key, "", false);
  }

  /** The same call, made by this caller. */
  public Invocation by(CallerInfo who) {
    return new Invocation(body, fromQuery, home, quorum, who, span, strings, bytesArgument);
  }

  /** "type/name". */
  public String object() {
    return body.object();
  }

  public String method() {
    return body.method();
  }

  public String key() {
    return body.key();
  }

  public ByteString arguments() {
    return body.arguments();
  }

  public boolean isReadersJoin() {
    return !body.hasMethod() && caller.getReadOnly();
  }

  public boolean mayWrite() {
    return !fromQuery && body.hasMethod();
  }
}
