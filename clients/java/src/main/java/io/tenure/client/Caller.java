package io.tenure.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Set;

/** Turns one call into as many attempts as it takes, and says truthfully how it ended. */
final class Caller {
  /** The answer is null unless the call succeeded, and the problem is null if it did. */
  private record Ending(
      Transport.Answered answer,
      Problem problem,
      boolean mayHaveApplied,
      boolean wasEachAttemptRefused) {}

  final Transport transport;
  final EdgeSelector edges;
  final Reloads reloads = new Reloads();

  private volatile boolean isClockWrong;

  Caller(Transport transport, EdgeSelector edges) {
    this.transport = transport;
    this.edges = edges;
  }

  String write(String target, String body, CallOptions options) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .POST(BodyPublishers.ofString(body))
            .header("Content-Type", "application/json");
    return write(target, request, options).text();
  }

  /** Sends the request under one key, so that it takes effect at most once. */
  Transport.Answered write(String target, HttpRequest.Builder request, CallOptions options) {
    boolean usesClock = options.key() == null && !isClockWrong;
    String key =
        options.key() != null
            ? options.key()
            : usesClock ? IdempotencyKeys.timed() : IdempotencyKeys.random();
    request.setHeader("Idempotency-Key", Encoding.asKey(key));
    if (options.home() != null) {
      request.header("Tenure-Home", options.home());
    }
    Ending ending = send(request, target, options.timeout());
    if (ending.problem == null) {
      return ending.answer;
    }
    Problem problem = ending.problem.forEveryCopy();
    if (usesClock && blamesTheClock(ending)) {
      isClockWrong = true;
      problem = problem.withAdvice("is this machine's clock behind?");
    }
    throw ending.mayHaveApplied
        ? new OutcomeUnknownException(problem, key, ending.wasEachAttemptRefused)
        : new RefusedException(problem);
  }

  /** For a POST that stores nothing, and so needs no key. */
  String postWithoutEffect(String target, CallOptions options) {
    HttpRequest.Builder request = HttpRequest.newBuilder().POST(BodyPublishers.noBody());
    if (options.home() != null) {
      request.header("Tenure-Home", options.home());
    }
    return answerIn(send(request, target, options.timeout())).text();
  }

  /** A new key that no attempt can have used is out of date only if this clock is wrong. */
  private static boolean blamesTheClock(Ending ending) {
    return ending.problem.code().equals("key_expired") && ending.wasEachAttemptRefused;
  }

  /** Overload is usually the object's, and would only follow the client to the next edge. */
  private static boolean blamesTheEdge(Problem problem) {
    return problem.retryable() && !Set.of("overloaded", "unauthenticated").contains(problem.code());
  }

  /** A read has no effect, so it has no key, and its outcome is never unknown. */
  String read(String path, Query query, CallOptions options) {
    HttpRequest.Builder request = HttpRequest.newBuilder();
    query.addHeadersTo(request);
    return read(path + query.text(), request, options).text();
  }

  Transport.Answered read(String target, HttpRequest.Builder request, CallOptions options) {
    if (options.quorum()) {
      request.header("Tenure-Read", "quorum");
    }
    return answerIn(send(request, target, options.timeout()));
  }

  /** For a request that has no effect. */
  private static Transport.Answered answerIn(Ending ending) {
    if (ending.problem != null) {
      throw new RefusedException(ending.problem);
    }
    return ending.answer;
  }

  private Ending send(HttpRequest.Builder request, String target, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // A retry with no time to be answered would only turn a refusal into an unknown outcome.
    long lastRetryNanos = deadlineNanos - Math.min(timeout.toNanos() / 4, SECONDS.toNanos(1));
    PathGuard.protect(target, request::header);
    var backoff = new Backoff();
    boolean mayHaveApplied = false;
    boolean wasEachAttemptRefused = true;
    boolean hadTokenRefused = false;
    while (!transport.isAborted()) {
      URI edge = edges.current();
      request.uri(URI.create(edge + target));
      switch (transport.send(request, deadlineNanos - System.nanoTime())) {
        case Transport.Answered answer -> {
          return new Ending(answer, null, true, false);
        }
        case Transport.Failed(Problem problem, Duration retryAfter) -> {
          // An edge's "no" covers its own attempt only. A rejection is the result that is stored
          // under the key, so it speaks for every attempt, and for the calls that they made.
          mayHaveApplied =
              problem.forEveryCopy().mayHaveApplied()
                  || (mayHaveApplied && !problem.code().equals("rejected"));
          wasEachAttemptRefused &= !problem.mayHaveApplied();
          if (transport.isAborted()) {
            continue;
          }
          if (blamesTheEdge(problem)) {
            edges.failed(edge);
          }
          Duration pause = retryAfter.plus(backoff.nextPause());
          // A token may have expired on its way, so a refused one is asked for once more.
          boolean mayRetry = problem.retryable() || (problem.status() == 401 && !hadTokenRefused);
          hadTokenRefused = problem.status() == 401;
          if (!mayRetry || pause.toNanos() >= lastRetryNanos - System.nanoTime()) {
            return new Ending(null, problem, mayHaveApplied, wasEachAttemptRefused);
          }
          transport.pause(pause);
        }
      }
    }
    return new Ending(null, Problem.ABORTED, mayHaveApplied, wasEachAttemptRefused);
  }
}
