package io.tenure.testkit;

import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Talks to one node, with no cleverness that could hide what the node does. */
public record Client(URI url) {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final HttpClient HTTP = httpClient().build();

  static HttpClient.Builder httpClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY);
  }

  /** Throws {@link UncheckedIOException} if there is no answer. */
  public Reply send(Call call) {
    return send(call, Patience.LIMIT);
  }

  public Reply send(Call call, Duration timeout) {
    return reply(Unchecked.get(() -> http().send(request(call, timeout), BodyHandlers.ofString())));
  }

  public CompletableFuture<Reply> sendAsync(Call call) {
    return http()
        .sendAsync(request(call, Patience.LIMIT), BodyHandlers.ofString())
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

  /** Like {@link #insist}, for a call that is owed its answer within this time. */
  public Reply insistWithin(Duration limit, Call call) {
    long startNanos = System.nanoTime();
    Reply reply = insist(call);
    Duration wait = Duration.ofNanos(System.nanoTime() - startNanos);
    if (wait.compareTo(limit) > 0) {
      throw new AssertionError(
          "%s at %s took %d ms, where %d are allowed"
              .formatted(call, url, wait.toMillis(), limit.toMillis()));
    }
    return reply;
  }

  /**
   * Repeats a read or a keyed write, as a client should, until its answer is not retryable. That
   * may take as long as {@link Patience} allows, so it checks no promise of time.
   */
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
    return openAt(object.path());
  }

  public Socket openAfter(Name object, long seq) {
    return openAt(object.path() + "?after=" + seq);
  }

  public Socket openWithPresence(Name object) {
    return openAt(object.path() + "?presence");
  }

  public Socket openAt(String path) {
    return Socket.open(socketBuilder(), socketUrl(path));
  }

  /** It has the cluster's token, if the cluster has security on. */
  public WebSocket.Builder socketBuilder() {
    WebSocket.Builder builder = http().newWebSocketBuilder();
    Credentials.at(url)
        .ifPresent(
            known -> builder.header("Authorization", known.authorizationFor("/v1/objects/")));
    return builder;
  }

  public URI socketUrl(String path) {
    return URI.create(url.getScheme().replace("http", "ws") + "://" + url.getAuthority() + path);
  }

  private HttpClient http() {
    return Credentials.at(url).map(Credentials::http).orElse(HTTP);
  }

  private HttpRequest request(Call call, Duration timeout) {
    var body =
        call.body().isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(call.body());
    var request =
        HttpRequest.newBuilder(URI.create(url + call.path()))
            .timeout(timeout)
            .method(call.verb(), body);
    Credentials.at(url)
        .ifPresent(known -> request.header("Authorization", known.authorizationFor(call.path())));
    call.headers().forEach(request::setHeader);
    return request.build();
  }

  private static Reply reply(HttpResponse<String> response) {
    return new Reply(response.statusCode(), response.headers(), response.body());
  }
}
