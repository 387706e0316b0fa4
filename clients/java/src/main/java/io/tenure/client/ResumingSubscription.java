package io.tenure.client;

import io.tenure.api.Json;
import io.tenure.api.spi.SurrogateEscapes;
import java.net.URI;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Opens one socket after another, each starting after the last event that was delivered. */
final class ResumingSubscription<E> implements Subscription {
  private record Frame(
      String t,
      Long seq,
      Long generation,
      Json data,
      Json error,
      String id,
      Boolean changes,
      Integer count,
      Map<String, Json> peers,
      Map<String, Json> changed,
      List<String> gone) {}

  private final Caller caller;
  private final String path;
  private final Duration heartbeat;
  private final Class<E> eventType;
  private final Subscriber<E> subscriber;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile Thread thread;

  /** The interrupt alone would not do, because a subscriber may swallow it. */
  private volatile boolean isClosing;

  /** What the subscriber throws after an interrupt may be due to that, and is not reported. */
  private volatile boolean wasInterrupted;

  private final Diagnosis diagnosis = new Diagnosis();
  private final OwnPresence ownPresence = new OwnPresence();
  private final Map<String, Json> peers = new LinkedHashMap<>();
  private String viewerId;
  private boolean hasConnected;
  private volatile OptionalLong lastSeq;

  /** The history that {@link #lastSeq} is from, if that is known. */
  private volatile OptionalLong lastGeneration;

  private long socketsGeneration;

  /** Whether there has been a reset that no successor has been told of. */
  private final AtomicBoolean wasReset = new AtomicBoolean();

  ResumingSubscription(
      Caller caller,
      String path,
      Duration heartbeat,
      OptionalLong after,
      OptionalLong generation,
      Class<E> eventType,
      Subscriber<E> subscriber) {
    this.caller = caller;
    this.path = path;
    this.heartbeat = heartbeat;
    this.lastSeq = after;
    OptionalLong inherited =
        after.isPresent() ? caller.reloads.claim(path, subscriber) : OptionalLong.empty();
    this.lastGeneration = generation.isPresent() ? generation : inherited;
    this.eventType = eventType;
    this.subscriber = subscriber;
  }

  Subscription start() {
    thread = Thread.ofVirtual().name("subscription " + path).unstarted(this::run);
    thread.start();
    return this;
  }

  @Override
  public CompletableFuture<Void> closed() {
    return closed.copy();
  }

  @Override
  public OptionalLong generation() {
    return lastGeneration;
  }

  @Override
  public void setPresence(Object data) {
    if (!(subscriber instanceof Viewer)) {
      throw new IllegalStateException("only the subscription of a Viewer has a presence");
    }
    ownPresence.set(data);
  }

  @Override
  public void close() {
    if (wasReset.getAndSet(false)) {
      caller.reloads.expectSuccessor(
          path, subscriber, lastGeneration.orElseThrow(), lastSeq.orElseThrow());
    }
    isClosing = true;
    // A subscriber that closes its own subscription may go on to make calls.
    if (!Thread.currentThread().equals(thread)) {
      wasInterrupted = true;
      thread.interrupt();
    }
  }

  private boolean isWanted() {
    return !isClosing && !caller.transport.isAborted();
  }

  private void run() {
    try {
      if (lastSeq.isPresent()) {
        caller.transport.pause(caller.reloads.pause(path, lastSeq.getAsLong(), lastGeneration));
      }
      var backoff = new Backoff();
      while (isWanted()) {
        URI edge = caller.edges.current();
        var reader = new FrameReader();
        Duration lasted = follow(edge, reader);
        if (isWanted()) {
          if (!reader.hasTokenExpired()) {
            caller.edges.failed(edge);
          }
          backoff = lasted.compareTo(heartbeat) > 0 ? new Backoff() : backoff;
          caller.transport.pause(backoff.nextPause());
        }
      }
    } catch (InterruptedException _) {
      // It was closed.
    } catch (Throwable e) {
      // A subscriber that is written in Kotlin may throw a checked exception.
      if (!wasInterrupted && !caller.transport.isAborted()) {
        // Nothing shows that the subscriber has reloaded, and it may try its old number again.
        wasReset.set(false);
        closed.completeExceptionally(e);
      }
    } finally {
      closed.complete(null);
    }
  }

  /** Delivers events until the connection is lost, and returns how long it lasted. */
  private Duration follow(URI edge, FrameReader reader) throws InterruptedException {
    var parameters = new LinkedHashMap<String, Object>(subscriber.parameters());
    lastSeq.ifPresent(seq -> parameters.put("after", seq));
    lastGeneration.ifPresent(generation -> parameters.put("generation", generation));
    if (subscriber instanceof Viewer) {
      parameters.put("presence", true);
    }
    String query = Query.of(parameters, Set.of()).text();
    Optional<String> token;
    try {
      token = caller.transport.authorization();
    } catch (Exception e) {
      report(Problem.withoutToken(e));
      return Duration.ZERO;
    }
    CompletableFuture<WebSocket> opening =
        caller.transport.openSocket(edge, path + query, token, reader);
    try {
      WebSocket socket = opening.get();
      var sender = new FrameSender(socket);
      long openedNanos = System.nanoTime();
      diagnosis.connected();
      for (String text;
          isWanted() && (text = reader.next(socket, heartbeat)) != null && isWanted(); ) {
        Frame frame = Encoding.decode(text, Frame.class);
        if (frame.t.equals("event") && frame.seq != lastSeq.orElseThrow() + 1) {
          // Another socket resumes with the event that is really the next.
          break;
        }
        deliver(frame, sender, edge);
      }
      if (isWanted()) {
        subscriber.onDisconnected();
      }
      return Duration.ofNanos(System.nanoTime() - openedNanos);
    } catch (ExecutionException e) {
      report(diagnosis.explain(edge, token, e.getCause()));
      return Duration.ZERO;
    } finally {
      opening.thenAccept(WebSocket::abort);
    }
  }

  private void report(Problem problem) {
    if (isWanted()) {
      subscriber.onProblem(problem);
    }
  }

  private void reached(long seq) {
    lastSeq = OptionalLong.of(seq);
    lastGeneration = OptionalLong.of(socketsGeneration);
  }

  private void show(int count, Map<String, Json> changed) {
    peers.putAll(changed);
    if (subscriber instanceof Viewer<E> viewer) {
      viewer.onPresence(
          new Presence(viewerId, count, Collections.unmodifiableMap(new LinkedHashMap<>(peers))));
    }
  }

  private void deliver(Frame frame, FrameSender sender, URI edge) {
    switch (frame.t) {
      case "hello" -> {
        socketsGeneration = Objects.requireNonNullElse(frame.generation, 0L);
        if (lastSeq.isEmpty()) {
          reached(frame.seq);
        }
        // The caller's own number may still be answered with a reset, which may be lost with the
        // socket. So it counts as from before any restore, until a pong shows that none has come.
        lastGeneration = OptionalLong.of(lastGeneration.orElse(0));
        if (lastGeneration.getAsLong() != socketsGeneration) {
          sender.send("{\"t\":\"ping\"}");
        }
        if (Boolean.TRUE.equals(frame.changes)) {
          sender.send("{\"t\":\"changes\"}");
        }
        viewerId = frame.id;
        ownPresence.connected(sender);
        subscriber.onConnected(edge, lastSeq.getAsLong());
        if (hasConnected && isWanted()) {
          subscriber.onMissedMessages();
        }
        hasConnected = true;
      }
      case "pong" -> reached(lastSeq.orElseThrow());
      case "event" -> {
        reached(frame.seq);
        subscriber.onEvent(Encoding.decode(String.valueOf(frame.data), eventType), frame.seq);
      }
      case "reset" -> {
        reached(frame.seq);
        wasReset.set(true);
        subscriber.onReset(frame.seq);
      }
      case "message" -> subscriber.onMessage(frame.data);
      case "missed" -> subscriber.onMissedMessages();
      case "presence" -> {
        peers.clear();
        show(frame.count, frame.peers);
      }
      case "changes" -> {
        frame.gone.forEach(peers::remove);
        show(frame.count, frame.changed);
      }
      case "error" -> {
        // A presence is the only frame of ours that the edge may refuse.
        if (Problem.in(0, frame.error.toString()).retryable()) {
          ownPresence.resendLater();
        }
      }
      case "refused" -> {
        String error = frame.error.toString();
        throw new RefusedException(
            Problem.in(
                Encoding.JSON.readTree(SurrogateEscapes.resolve(error)).path("status").asInt(409),
                error));
      }
      default -> {}
    }
  }
}
