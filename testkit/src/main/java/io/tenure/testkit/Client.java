package io.tenure.testkit;

import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Talks to one node, with no cleverness that could hide what the node does. */
public record Client(URI url) {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** Throws {@link UncheckedIOException} if there is no answer. */
  public Reply send(Call call) {
    return send(call, Patience.LIMIT);
  }

  public Reply send(Call call, Duration timeout) {
    return reply(Unchecked.get(() -> HTTP.send(request(call, timeout), BodyHandlers.ofString())));
  }

  public CompletableFuture<Reply> sendAsync(Call call) {
    return HTTP.sendAsync(request(call, Patience.LIMIT), BodyHandlers.ofString())
        .thenApply(Client::reply);
  }

  public Reply get(String path) {
    return send(Call.of("GET", path));
  }

  /** The sum of the samples with this name, whatever their labels. */
  public double metric(String name) {
    return get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .map(line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1)))
        .reduce(Double::sum)
        .orElseThrow(() -> new AssertionError(url + " has no metric " + name));
  }

  /** Repeats a read or a keyed write, as a client should, until its answer is not retryable. */
  public Reply insist(Call call) {
    if (!call.isSafeToRepeat()) {
      throw new IllegalArgumentException("a write needs a key to be repeated: " + call);
    }
    long deadlineNanos = System.nanoTime() + Patience.LIMIT.toNanos();
    while (true) {
      Object failure;
      try {
        Reply reply = send(call);
        if (!reply.isRetryable()) {
          return reply;
        }
        failure = reply;
      } catch (UncheckedIOException e) {
        failure = e;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("gave up on " + call + " at " + url + " after " + failure);
      }
      Patience.letPass(RETRY_PAUSE);
    }
  }

  public Socket open(Name object) {
    return Socket.open(HTTP, socketUrl(object.path()));
  }

  public Socket openAfter(Name object, long seq) {
    return Socket.open(HTTP, socketUrl(object.path() + "?after=" + seq));
  }

  public Socket openWithPresence(Name object) {
    return Socket.open(HTTP, socketUrl(object.path() + "?presence"));
  }

  private URI socketUrl(String path) {
    return URI.create("ws://" + url.getAuthority() + path);
  }

  private HttpRequest request(Call call, Duration timeout) {
    var body =
        call.body().isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(call.body());
    var request =
        HttpRequest.newBuilder(URI.create(url + call.path()))
            .timeout(timeout)
            .method(call.verb(), body);
    call.headers().forEach(request::header);
    return request.build();
  }

  private static Reply reply(HttpResponse<String> response) {
    return new Reply(response.statusCode(), response.headers(), response.body());
  }
}
