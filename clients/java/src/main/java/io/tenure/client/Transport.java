package io.tenure.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;

/** The connections to edges. It sends each request once, and leaves retrying to {@link Caller}. */
final class Transport {
  /** How one request to one edge ended. */
  sealed interface Attempt {}

  /** A result, or whatever an object's HTTP handler has answered. */
  record Answered(HttpResponse<byte[]> response) implements Attempt {
    String text() {
      return new String(response.body(), UTF_8);
    }
  }

  record Failed(Problem problem, Duration retryAfter) implements Attempt {}

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  private final HttpClient http;
  private final Supplier<String> token;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Duration attemptTimeout;

  /** The token may be null, and so may the TLS context. */
  Transport(Duration attemptTimeout, Supplier<String> token, SSLContext tls) {
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    this.http = (tls == null ? builder : builder.sslContext(tls)).build();
    this.token = token;
    this.attemptTimeout = attemptTimeout;
  }

  /** If the thread is interrupted, this gives up on the request and leaves the interrupt set. */
  Attempt send(HttpRequest.Builder unsigned, long nanosLeft) {
    try {
      authorization().ifPresent(bearer -> unsigned.setHeader("Authorization", bearer));
    } catch (Exception e) {
      return new Failed(Problem.withoutToken(e), Duration.ZERO);
    }
    HttpRequest request = unsigned.build();
    // A request's own time-out would not cover an edge that freezes halfway through the body.
    var pending = http.sendAsync(request, BodyHandlers.ofByteArray());
    String edge = request.uri().getAuthority();
    try {
      return attemptOf(pending.get(Math.min(nanosLeft, attemptTimeout.toNanos()), NANOSECONDS));
    } catch (ExecutionException e) {
      Throwable cause = e.getCause();
      return cause instanceof ConnectException
              || cause instanceof HttpConnectTimeoutException
              || cause instanceof SSLHandshakeException
          ? new Failed(
              Problem.unreachable(edge + ": cannot connect: " + cause, false), Duration.ZERO)
          : lost(edge + ": " + cause);
    } catch (TimeoutException _) {
      return lost(edge + ": no answer in time");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return lost(edge + ": interrupted");
    } finally {
      pending.cancel(true);
    }
  }

  private static Attempt attemptOf(HttpResponse<byte[]> response) {
    if (isResult(response) || response.headers().firstValue("Tenure-Handled").isPresent()) {
      return new Answered(response);
    }
    String seconds =
        response.headers().firstValue("Retry-After").filter(s -> s.matches("\\d{1,9}")).orElse("0");
    Problem problem = Problem.in(response.statusCode(), new String(response.body(), UTF_8));
    return new Failed(problem, Duration.ofSeconds(Long.parseLong(seconds)));
  }

  /** A proxy's own page may have the status 200 too. */
  private static boolean isResult(HttpResponse<?> response) {
    String type = response.headers().firstValue("Content-Type").orElse("");
    return response.statusCode() == 200 && !type.startsWith("text/");
  }

  private static Failed lost(String detail) {
    return new Failed(Problem.unreachable(detail, true), Duration.ZERO);
  }

  CompletableFuture<Boolean> isReady(URI edge) {
    var request =
        HttpRequest.newBuilder(URI.create(edge + "/readyz/edge")).timeout(CONNECT_TIMEOUT);
    return http.sendAsync(request.build(), BodyHandlers.discarding())
        .handle((response, _) -> response != null && response.statusCode() == 200);
  }

  CompletableFuture<WebSocket> openSocket(
      URI edge, String target, Optional<String> authorization, WebSocket.Listener listener) {
    URI url = URI.create(edge.toString().replaceFirst("^http", "ws") + target);
    WebSocket.Builder socket = http.newWebSocketBuilder().connectTimeout(attemptTimeout);
    authorization.ifPresent(bearer -> socket.header("Authorization", bearer));
    PathGuard.protect(target, socket::header);
    // The JDK may lose bytes that follow the upgrade at once, so the edge is to wait for a ping.
    CompletableFuture<WebSocket> opening =
        socket.header("Tenure-Start", "after-first-frame").buildAsync(url, listener);
    var _ = opening.thenAccept(open -> open.sendPing(ByteBuffer.allocate(0)));
    return opening;
  }

  /**
   * The value of the header, if there is a token. It throws whatever the supplier throws, which in
   * Kotlin may be a checked exception.
   */
  Optional<String> authorization() {
    return Optional.ofNullable(token.get()).map(text -> "Bearer " + text);
  }

  /** Whether the client has been closed, or the calling thread interrupted. */
  boolean isAborted() {
    return closed.getCount() == 0 || Thread.currentThread().isInterrupted();
  }

  /** Waits, but no longer than until {@link #isAborted}. */
  void pause(Duration time) {
    try {
      var _ = closed.await(time.toNanos(), NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  void close() {
    closed.countDown();
    http.shutdownNow();
  }
}
