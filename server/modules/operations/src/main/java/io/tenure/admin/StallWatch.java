package io.tenure.admin;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Ends a transfer that has stopped moving, and lets a slow one take as long as it needs. The JDK
 * has no timeout for a socket's writes, nor for the body of an HTTP response.
 */
public final class StallWatch {
  /** It calls {@code onProgress} whenever some bytes have moved. */
  public interface Transfer<T> {
    T run(Runnable onProgress) throws IOException, InterruptedException;
  }

  private StallWatch() {}

  /** Sends a request, whose timeout then also limits each pause in the response's body. */
  public static HttpResponse<byte[]> send(HttpClient client, HttpRequest request)
      throws IOException, InterruptedException {
    return run(
        request.timeout().orElseThrow(),
        onProgress -> client.send(request, _ -> bodyReportingTo(onProgress)));
  }

  private static BodySubscriber<byte[]> bodyReportingTo(Runnable onProgress) {
    onProgress.run();
    var body = new ByteArrayOutputStream();
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(
            part -> {
              part.ifPresent(body::writeBytes);
              onProgress.run();
            }),
        _ -> body.toByteArray());
  }

  public static <T> T run(Duration longestPause, Transfer<T> transfer)
      throws IOException, InterruptedException {
    var movedNanos = new AtomicLong(System.nanoTime());
    var task = new FutureTask<>(() -> transfer.run(() -> movedNanos.set(System.nanoTime())));
    // Interrupting a virtual thread closes the socket on which it waits, even beneath TLS.
    Thread.ofVirtual().name("transfer").start(task);
    try {
      while (true) {
        long seenNanos = movedNanos.get();
        try {
          return task.get(
              seenNanos + longestPause.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          if (movedNanos.get() == seenNanos) {
            throw new SocketTimeoutException(
                "timed out after %d s without progress".formatted(longestPause.toSeconds()));
          }
        }
      }
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        default -> throw new IOException(e);
      }
    } finally {
      task.cancel(/* mayInterruptIfRunning= */ true);
    }
  }
}
