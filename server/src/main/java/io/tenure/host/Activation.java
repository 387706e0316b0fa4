package io.tenure.host;

import io.tenure.wire.ClaimResult;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;
import java.util.stream.Stream;

/** One object on this host, from its claim to its release: its calls, subscribers and memory. */
final class Activation {
  /** Measured: a counter with all of the host's records of it, less its name and its state. */
  static final int OVERHEAD_BYTES = 1000;

  final Tenancy tenancy;
  final String object;
  final long claimedNanos;

  private final CallQueue waiting = new CallQueue();
  private List<Subscriptions.Id> subscribers = List.of();

  /** Null until the claim has been granted. */
  private Runner runner;

  /** Null until presence is of use to somebody. */
  private Audience audience;

  private boolean retiring;
  private boolean closed;
  private long lastUsedNanos;
  private long chargedBytes;

  Activation(Tenancy tenancy, String object) {
    this.tenancy = tenancy;
    this.object = object;
    this.claimedNanos = tenancy.nanoTime();
    this.lastUsedNanos = claimedNanos;
    account();
  }

  boolean hasRoomFor(Request request) {
    return waiting.hasRoomFor(request);
  }

  boolean isGranted() {
    return runner != null;
  }

  boolean isInUse() {
    return !waiting.isEmpty()
        || !subscribers.isEmpty()
        || (audience != null && audience.isAwaited());
  }

  boolean isClosed() {
    return closed;
  }

  Audience audience() {
    audience = audience != null ? audience : new Audience(this, null);
    return audience;
  }

  long epoch() {
    return runner.live.epoch;
  }

  long lastUsedNanos() {
    return lastUsedNanos;
  }

  void markUsed() {
    lastUsedNanos = tenancy.nanoTime();
  }

  void offer(Request request) {
    markUsed();
    if (request.type.hasPresenceHook()) {
      audience =
          audience != null
              ? audience
              : new Audience(this, new Roll(this, request.typeName, request.type));
      audience.tellObject();
    }
    enqueue(request);
  }

  void enqueue(Request request) {
    tenancy.shared.memory().spare(this);
    waiting.add(request);
    if (isGranted()) {
      runner.lookUpKeyIfNeeded(request);
      advance();
    }
  }

  void granted(ClaimResult grant) {
    runner = new Runner(this, waiting, grant);
    waiting.forEach(runner::lookUpKeyIfNeeded);
    advance();
  }

  /** Gives up the lease as soon as no call is running. */
  void retire() {
    retiring = true;
    advance();
  }

  /** Unless calls are waiting, frees the instance and its state. The lease and sockets stay. */
  void hibernate() {
    if (isGranted() && waiting.isEmpty() && runner.live.hibernate()) {
      tenancy.shared.hibernations().increment();
      account();
    }
  }

  /** None of the waiting calls has had any effect, so all can be sent elsewhere. */
  void close(Reply refusal) {
    closed = true;
    refuseWaiting(refusal);
    subscribers.forEach(tenancy.shared.subscriptions()::end);
    tenancy.shared.memory().spare(this);
    account();
  }

  void refuseWaiting(Reply refusal) {
    waiting.takeOut(_ -> true).forEach(request -> request.reply(refusal.toBuilder()));
  }

  private void account() {
    long bytes =
        closed
            ? 0
            : OVERHEAD_BYTES + 2L * object.length() + (isGranted() ? runner.live.bytes() : 0);
    tenancy.shared.memory().charge(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  /** Lets the host take its memory back, unless it has work to do. */
  private void rest() {
    account();
    if (isGranted() && waiting.isEmpty() && !closed) {
      tenancy.shared.memory().idle(this);
    }
  }

  /** Turns away the calls of edges that picked this host, and could as well pick another. */
  void turnAway(Reply refusal) {
    Request running = isGranted() && runner.isBusy() ? waiting.first() : null;
    List<Request> refused =
        waiting.takeOut(
            request -> !request.equals(running) && (!isGranted() || request.call.getChosen()));
    refused.forEach(request -> request.reply(refusal.toBuilder()));
    advance();
  }

  List<Subscriptions.Id> subscribers() {
    return subscribers;
  }

  void paceAsked(Subscriptions.Id edge, int eventsPerSecond) {
    runner.paceAsked(edge, eventsPerSecond);
  }

  void subscribed(Subscriptions.Id id) {
    subscribers = Stream.concat(subscribers.stream(), Stream.of(id)).toList();
  }

  void unsubscribed(Subscriptions.Id id) {
    if (audience != null) {
      audience.unsubscribed(id);
    }
    subscribers = subscribers.stream().filter(other -> !other.equals(id)).toList();
    rest();
  }

  void outputSent() {
    if (runner.live.appliedUpTo(tenancy.lastAppliedBatch())) {
      rest();
    }
  }

  /** Starts the next call, unless something has to happen first; that will call this again. */
  void advance() {
    if (retiring && !runner.isBusy() && !closed) {
      tenancy.release(this);
    }
    if (isGranted()) {
      runner.runWaiting();
    }
    rest();
  }

  void shed(Request request) {
    request.reply(
        Replies.error(Status.OVERLOADED, "the object has too many calls waiting")
            .setObjectPressure(waiting.pressure()));
  }
}
