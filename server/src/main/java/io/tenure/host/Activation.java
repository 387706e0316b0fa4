package io.tenure.host;

import io.tenure.app.Outcome;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.Events;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One object on this host, from its claim to its release. It runs its calls one at a time. */
final class Activation {
  /** Measured: a counter with all of the host's records of it, less its name and its state. */
  static final int OVERHEAD_BYTES = 1000;

  private static final Outcome UNSTOPPABLE =
      new Outcome.Harmed("its code would not stop", /* stillRuns= */ true);

  private static final Outcome READS_TOO_MUCH =
      new Outcome.Failed("the call reads more state than one turn may hold in memory");

  final Tenancy tenancy;
  final String object;
  final long claimedNanos;

  private final CallQueue waiting = new CallQueue();
  private List<Subscriptions.Id> subscribers = List.of();

  /** Both null until the claim has been granted. */
  private LiveObject live;

  private KeyCheck keys;

  /** Null until presence is of use to somebody. */
  private Audience audience;

  /** The first waiting call is running, or loading what it needs. */
  private boolean busy;

  private Tempo tempo;
  private boolean retiring;
  private boolean closed;
  private long lastUsedNanos;
  private long chargedBytes;
  private Quarantine quarantine = Quarantine.NONE;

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
    return live != null;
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
    return live.epoch;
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
      lookUpKeyIfNeeded(request);
      advance();
    }
  }

  void granted(ClaimResult grant) {
    live = new LiveObject(grant);
    keys = new KeyCheck(tenancy.recentKeys, grant.getLease());
    quarantine = Quarantine.of(grant.getLease().getStrikes(), tenancy.nanoTime());
    waiting.forEach(this::lookUpKeyIfNeeded);
    advance();
  }

  /** Gives up the lease as soon as no call is running. */
  void retire() {
    retiring = true;
    advance();
  }

  /** Unless calls are waiting, frees the instance and its state. The lease and sockets stay. */
  void hibernate() {
    if (isGranted() && waiting.isEmpty() && live.hibernate()) {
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

  private void refuseWaiting(Reply refusal) {
    waiting.takeOut(_ -> true).forEach(request -> request.reply(refusal.toBuilder()));
  }

  private void account() {
    long bytes =
        closed ? 0 : OVERHEAD_BYTES + 2L * object.length() + (isGranted() ? live.bytes() : 0);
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
    Request running = busy ? waiting.first() : null;
    List<Request> refused =
        waiting.takeOut(
            request -> !request.equals(running) && (!isGranted() || request.call.getChosen()));
    refused.forEach(request -> request.reply(refusal.toBuilder()));
    advance();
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
    if (live.appliedUpTo(tenancy.lastAppliedBatch())) {
      rest();
    }
  }

  /** Starts the next call, unless something has to happen first; that will call this again. */
  void advance() {
    if (retiring && !busy && !closed) {
      tenancy.release(this);
    }
    while (!busy && !waiting.isEmpty() && tenancy.mayRun(this) && keepsTempo()) {
      Request request = waiting.first();
      FoundKey seen = request.isKeyed() ? checkKey(request) : FoundKey.getDefaultInstance();
      if (seen == null) {
        if (!keys.hasFreshLookup(request)) {
          // Those behind it have waited nearly as long, and should not ask one after another.
          waiting.forEach(this::lookUpKeyIfNeeded);
        }
        break;
      }
      if (seen.hasRecord() || seen.getExpired()) {
        respond(repeat(request, seen), null);
      } else if (request.isJoin()) {
        join(request);
      } else {
        quarantine
            .refusal(tenancy.keyClock().getNowMillis(), tenancy.nanoTime())
            .ifPresentOrElse(refusal -> commit(live.newTurn(), refusal), () -> run(request));
      }
    }
    rest();
  }

  void paceAsked(Subscriptions.Id edge, int eventsPerSecond) {
    tempo = tempo != null ? tempo : new Tempo(tenancy.shared.context().loop(), this::advance);
    tempo.ask(edge, eventsPerSecond);
  }

  private boolean keepsTempo() {
    tempo = tempo == null || tempo.hasLapsed() ? null : tempo;
    return tempo == null || tempo.allowsTurn();
  }

  private FoundKey checkKey(Request request) {
    return keys.check(request, tenancy.keyClock().getHorizonMillis());
  }

  private void lookUpKeyIfNeeded(Request request) {
    if (!request.isKeyed() || keys.hasFreshLookup(request) || checkKey(request) != null) {
      return;
    }
    long batch = tenancy.lastAppliedBatch();
    request.found = null;
    request.lookedUpAtBatch = batch;
    tenancy.shared.keyLookups().increment();
    tenancy.ask(
        Question.newBuilder().setObject(object).setFindKey(request.call.getKey()),
        () -> !closed && request.lookedUpAtBatch == batch,
        answer -> {
          request.found = answer.getKey();
          advance();
        });
  }

  private Reply.Builder repeat(Request request, FoundKey seen) {
    KeyRecord first = seen.getRecord();
    if (seen.getExpired()) {
      return Replies.error(Status.KEY_EXPIRED, "the idempotency key is older than the key window")
          .setKeyClockMillis(tenancy.keyClock().getNowMillis());
    }
    return first.getFingerprint() == Fingerprints.of(request.call)
        ? Reply.newBuilder().setStatus(first.getStatus()).setValue(first.getValue())
        : Replies.error(Status.KEY_REUSED, "the idempotency key was used for another call");
  }

  private void join(Request request) {
    Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK).setLastEvent(live.lastEvent());
    if (request.call.hasSubscribe()) {
      tenancy.shared.subscriptions().start(request, this);
      reply.setSubscribed(true).addAllReadOnlyMethods(request.type.readOnlyMethods());
      reply.setWantsIds(request.type.hasPresenceHook());
    }
    respond(reply, null);
  }

  private void run(Request request) {
    busy = true;
    Turn turn = live.newTurn();
    Supplier<Outcome> code = live.code(request, turn);
    tenancy
        .shared
        .turns()
        .run(
            request.kind(),
            // The process may have been frozen since the check above.
            () -> tenancy.isValid() ? code.get() : turn.callOff(),
            outcome -> ran(turn, outcome),
            this::abandoned);
  }

  private void ran(Turn turn, Outcome outcome) {
    if (closed) {
      return;
    }
    if (turn.missing() != null && !live.isOverfull()) {
      live.discardInstance();
      load(turn);
      return;
    }
    busy = false;
    if (!turn.wasCalledOff()) {
      commit(turn, turn.missing() == null ? outcome : READS_TOO_MUCH);
    }
    advance();
  }

  private void load(Turn turn) {
    tenancy.loads.ask(
        Question.newBuilder().setObject(object).setLoad(turn.missing()),
        () -> !closed,
        page -> {
          live.loaded(page);
          busy = false;
          advance();
        },
        () -> {
          refuseWaiting(Replies.NO_MEMORY);
          live.emptyCache();
          busy = false;
          advance();
        });
  }

  /** The code still runs somewhere, and may still read the old cache. It can commit nothing. */
  private void abandoned() {
    if (!closed) {
      live.discardInstance();
      live.emptyCache();
      busy = false;
      commit(live.newTurn(), UNSTOPPABLE);
      advance();
    }
  }

  /** Refusals and failures are recorded too, or a delayed copy of the call might yet succeed. */
  private void commit(Turn turn, Outcome outcome) {
    Request request = waiting.first();
    Reply.Builder reply = Replies.of(outcome);
    Commit.Builder commit = live.nextCommit();
    if (outcome instanceof Outcome.Returned) {
      commit.addAllWrites(turn.writes()).addAllEvents(turn.events());
    } else {
      live.discardInstance();
    }
    if (outcome instanceof Outcome.Harmed harm) {
      tenancy.shared.strikes().increment();
      quarantine = quarantine.after(harm, tenancy.keyClock().getNowMillis(), tenancy.nanoTime());
      commit.setStrikes(quarantine.strikes());
    }
    if (request.isKeyed() && !(outcome instanceof Outcome.BadArguments)) {
      commit.setKey(
          KeyRecord.newBuilder()
              .setKey(request.call.getKey())
              .setFingerprint(Fingerprints.of(request.call))
              .setStatus(reply.getStatus())
              .setValue(reply.getValue())
              .setRecordedMillis(tenancy.shared.context().loop().wallMillis()));
    }
    Events events = null;
    if (commit.getEventsCount() > 0 && !subscribers.isEmpty()) {
      events = Events.newBuilder().setFirst(live.lastEvent() + 1).addAllData(turn.events()).build();
    }
    if (commit.hasKey()
        || commit.hasStrikes()
        || commit.getWritesCount() > 0
        || commit.getEventsCount() > 0) {
      Commit built = commit.build();
      live.committed(built, tenancy.commit(object, built, keys));
    }
    live.trimCache(tenancy.shared.memory()::makeRoom);
    respond(reply, events);
  }

  private void respond(Reply.Builder reply, Events events) {
    Request request = waiting.served(tenancy.nanoTime());
    if (tempo != null && events != null) {
      tempo.emitted(events.getDataCount());
    }
    reply.setTenancy(tenancy.id()).setEpoch(live.epoch).setObjectPressure(waiting.pressure());
    // A later batch that is applied proves, without any clock, that the lease was still ours.
    // A write has such a batch already, and its events must not fall behind those of the next.
    boolean confirm = request.call.getQuorum() && events == null;
    long batch = confirm ? tenancy.nextBatch() : live.lastBatch();
    tenancy.hold(batch, new Response(request, reply, this, events, subscribers));
    waiting.takeExcess().forEach(this::shed);
  }

  void shed(Request request) {
    request.reply(
        Replies.error(Status.OVERLOADED, "the object has too many calls waiting")
            .setObjectPressure(waiting.pressure()));
  }
}
