package io.tenure.edge.http;

import io.tenure.api.Caller;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Internal;
import io.tenure.api.Public;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import java.util.Arrays;

/** Has an HTTP handler, an internal method, and methods for bytes. */
public final class Depot extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  @Override
  @Public(paths = {"/hook", "/open/*"})
  protected WebResponse onRequest(WebRequest request) {
    if (!request.method().equals("GET") || request.parameter("write").isPresent()) {
      count.update(it -> it + 1);
    }
    if (request.parameter("reject").isPresent()) {
      throw new Rejected("not today");
    } else if (request.parameter("status").isPresent()) {
      return WebResponse.empty(Integer.parseInt(request.parameter("status").get()))
          .withHeader(
              request.parameter("name").orElse("x-own"), request.parameter("value").orElse(""));
    }
    return WebResponse.bytes(201, "image/png", request.body())
        .withHeader("X-Seen", request.method() + " " + request.path() + " " + request.segments())
        .withHeader("X-Count", count.get().toString())
        .withHeader("X-Caller", caller().map(Caller::subject).orElse("nobody"))
        .withHeader("X-Headers", request.headers().toString())
        .asAttachment(request.parameter("file").orElse("a"));
  }

  public long add() {
    return count.update(it -> it + 1);
  }

  @ReadOnly
  public long get() {
    return count.get();
  }

  @Internal
  public void clear() {
    count.set(0L);
  }

  @Internal
  @ReadOnly
  public long peek() {
    return count.get();
  }

  /** Returns the bytes without the first few, and emits and sends them too. */
  public byte[] skip(int first, byte[] data) {
    byte[] rest = Arrays.copyOfRange(data, first, data.length);
    emit(rest);
    callingSocket().ifPresent(socket -> sendTo(socket, rest));
    return rest;
  }

  public String say(String text) {
    emit(text);
    return text;
  }

  /** Anybody may make one. */
  public static final class Letterbox extends DurableObject {
    @Override
    @Public(creates = true)
    protected WebResponse onRequest(WebRequest request) {
      return WebResponse.json(200, emit(request.text()));
    }
  }
}
