package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.Caller;
import io.tenure.api.Connection;
import io.tenure.api.Json;
import io.tenure.api.Presence;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Effects;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.outgoing.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Does for one object what its hosts and its shard do on a cluster: one turn at a time. */
final class SimulatedOwner {
  /** What a frozen owner still has in memory. */
  private record StaleCopy(ObjectType.Instance instance, MemoryState state) {}

  private final ObjectType type;
  private final String object;
  private final IntSupplier runsPerTurn;
  private final Supplier<Optional<Caller>> caller;
  private final List<String> sockets = new ArrayList<>();
  private MemoryState state = new MemoryState();
  private final List<SocketOutput> socketOutputs = new ArrayList<>();
  private final Neighbours neighbours;

  /** For each alarm that has failed, as it is stored for its next attempt. */
  private final Map<AlarmTable.Entry, AppliedCalls> alarmsCalls = new HashMap<>();

  private long socketCount;
  private long epoch = 1;

  /** 0 unless a test is making calls on a socket. */
  private long callingSocket;

  /** Null while the object is not active. */
  private ObjectType.Instance instance;

  /** Null except while a frozen owner is about to run its turn. */
  private StaleCopy waking;

  SimulatedOwner(
      ObjectType type,
      String object,
      IntSupplier runsPerTurn,
      Supplier<Optional<Caller>> caller,
      Neighbours neighbours) {
    this.neighbours = neighbours;
    this.caller = caller;
    this.type = type;
    this.object = object;
    this.runsPerTurn = runsPerTurn;
  }

  /** Bytes keep half an emoji, which a string would lose on its way to UTF-8. */
  static ByteString jsonOf(Object value) {
    return ByteString.copyFrom(JsonMapping.VALUES.writeValueAsBytes(value));
  }

  synchronized Outcome call(String method, ByteString json) {
    if (!type.methods().contains(method)) {
      return new Outcome.BadArguments(
          "there is no method '%s'; there are %s".formatted(method, new TreeSet<>(type.methods())));
    }
    var arguments = new Arguments(json, /* fromQuery= */ false, caller, callingSocket);
    if (waking != null) {
      waking.instance.run(method, arguments, waking.state);
      waking = null;
    }
    activate();
    return runTurn(method, arguments);
  }

  /** Runs a message or a call from another object, while the given objects wait for the answer. */
  synchronized CallAnswer serve(
      String sender,
      String method,
      ByteString json,
      boolean mayWrite,
      List<String> waiting,
      AppliedCalls calls) {
    if (!type.methods().contains(method)) {
      return new CallAnswer.Failed("unknown_method", object + " has no method '" + method + "'");
    } else if (!mayWrite && !type.readOnlyMethods().contains(method)) {
      return new CallAnswer.Failed(CallAnswer.NOT_READ_ONLY, "");
    }
    activate();
    var arguments =
        new Arguments(json, /* fromQuery= */ false, Optional::empty, 0, sender, !waiting.isEmpty());
    return switch (runTurn(method, arguments, waiting, calls)) {
      case Outcome.Returned(var result) -> new CallAnswer.Returned(result);
      case Outcome.Rejected rejected -> new CallAnswer.Rejected(rejected);
      case Outcome.BadArguments(var detail) -> new CallAnswer.Failed("bad_request", detail);
      case Outcome.Failed(var detail) -> new CallAnswer.Failed("object_failed", detail);
      case Outcome.Harmed(var detail, _) -> new CallAnswer.Failed("object_failed", detail);
      case Outcome.Unavailable(var detail, _) -> throw new ObjectFailedException(detail);
    };
  }

  /**
   * Delivers the oldest message or runs the oldest effect, and returns false if there is none. A
   * failure that the object's code does not deal with is thrown, though a cluster would only log
   * it.
   */
  synchronized boolean finishOldestOutgoing() {
    switch (state.outbox.poll()) {
      case null -> {
        return false;
      }
      case Outgoing.Message message -> {
        CallAnswer answer = neighbours.deliver(object, message);
        if (answer.failure() != null) {
          Arguments arguments = new Arguments(new Report(message, answer));
          report(type.hasUndeliveredHook(), ObjectType.UNDELIVERED_HOOK, arguments, answer);
        }
      }
      case Outgoing.Effect effect -> {
        CallAnswer answer = neighbours.replacementOf(effect).orElseGet(() -> runEffect(effect));
        Arguments arguments = new Arguments(new Report(effect, answer));
        report(type.hasEffectHook(), ObjectType.EFFECT_HOOK, arguments, answer);
      }
    }
    return true;
  }

  /** All runs but the last are by owners that are lost before they can save anything of them. */
  private CallAnswer runEffect(Outgoing.Effect effect) {
    for (int run = 1; run < runsPerTurn.getAsInt(); run++) {
      var _ = type.runEffect(new EffectRun(object, effect, epoch++, _ -> {}));
    }
    for (int attempt = 1; ; attempt++) {
      CallAnswer answer =
          Effects.answerOf(type.runEffect(new EffectRun(object, effect, epoch, state::emit)));
      state.commit();
      if (!(answer instanceof CallAnswer.Failed) || attempt == EffectRun.MAX_ATTEMPTS) {
        return answer;
      }
    }
  }

  private void report(boolean hasHook, String hook, Arguments arguments, CallAnswer answer) {
    if (hasHook) {
      activate();
      Outcome outcome = runTurn(hook, arguments);
      if (!(outcome instanceof Outcome.Returned)) {
        throw new ObjectFailedException(
            "%s of %s must not fail: %s".formatted(hook, object, outcome));
      }
    } else if (answer.failure() != null) {
      throw new ObjectFailedException(
          "%s has no %s to hear of this: %s".formatted(object, hook, answer.failure().detail()));
    }
  }

  boolean isReadOnly(String method) {
    return type.readOnlyMethods().contains(method);
  }

  synchronized List<ByteString> events() {
    return state.events();
  }

  /** Returns the socket's id as the outcome's value, if it is admitted. */
  synchronized Outcome connect(Map<String, String> parameters) {
    activate();
    String id = "%016x".formatted(++socketCount);
    if (type.hasConnectHook()) {
      ByteString json = jsonOf(Map.of("connection", new Connection(id, parameters)));
      var arguments = new Arguments(json, false, caller, socketCount);
      Outcome outcome = runTurn(ObjectType.CONNECT_HOOK, arguments);
      if (!(outcome instanceof Outcome.Returned)) {
        return outcome;
      }
    }
    sockets.add(id);
    tell(new Presence(false, List.of(id), List.of(), sockets.size()));
    dropClosedSockets();
    return new Outcome.Returned(ByteString.copyFromUtf8(id));
  }

  synchronized boolean isOpen(String socket) {
    return sockets.contains(socket);
  }

  synchronized <R> R callOn(String socket, Supplier<R> call) {
    requireOpen(socket);
    callingSocket = Long.parseLong(socket, 16);
    try {
      return call.get();
    } finally {
      callingSocket = 0;
    }
  }

  synchronized List<ByteString> messagesTo(String socket) {
    return socketOutputs.stream()
        .filter(output -> output.sockets().contains(socket))
        .takeWhile(SocketOutput.Message.class::isInstance)
        .map(output -> ((SocketOutput.Message) output).json())
        .toList();
  }

  private void dropClosedSockets() {
    for (SocketOutput output : List.copyOf(socketOutputs)) {
      if (output instanceof SocketOutput.Close && isOpen(output.sockets().getFirst())) {
        disconnect(output.sockets().getFirst());
      }
    }
  }

  private void requireOpen(String socket) {
    if (!isOpen(socket)) {
      throw new IllegalArgumentException("no socket with the id " + socket + " is open");
    }
  }

  synchronized void disconnect(String id) {
    requireOpen(id);
    sockets.remove(id);
    tell(new Presence(false, List.of(), List.of(id), sockets.size()));
  }

  /** The time of the next attempt at any of the object's alarms. */
  synchronized long nextAlarmMillis() {
    List<AlarmTable.Entry> all = AlarmTable.readFrom(state).dueAt(Long.MAX_VALUE);
    return all.isEmpty() ? Long.MAX_VALUE : all.getFirst().nextMillis();
  }

  /** Runs the first alarm that is due. If it fails it is postponed, and the test hears of that. */
  synchronized void ringAlarm(long nowMillis) {
    activate();
    AlarmTable alarms = AlarmTable.readFrom(state);
    for (AlarmTable.Entry alarm : alarms.dueAt(nowMillis).stream().limit(1).toList()) {
      alarms.without(alarm.name()).writeTo(state);
      state.commit();
      AppliedCalls calls = alarmsCalls.getOrDefault(alarm, new AppliedCalls(neighbours));
      alarmsCalls.remove(alarm);
      Outcome outcome = runTurn(ObjectType.ALARM_HOOK, alarm.arguments(), List.of(), calls);
      if (!(outcome instanceof Outcome.Returned)) {
        AlarmTable.Entry retry = alarm.retried(nowMillis, /* jitter= */ 0);
        alarms.with(retry).writeTo(state);
        state.commit();
        alarmsCalls.put(retry, calls);
      }
      if (outcome instanceof Outcome.Failed failed) {
        throw new ObjectFailedException(failed.detail());
      }
    }
  }

  synchronized void crash() {
    epoch++;
    instance = null;
    if (!sockets.isEmpty()) {
      // Their edges subscribe again at once, which activates the object elsewhere.
      activate();
    }
  }

  synchronized <R> FrozenOwner<R> freezeDuring(Supplier<R> call) {
    activate();
    var stale = new StaleCopy(instance, state.copy());
    var isThawed = new AtomicBoolean();
    crash();
    return () -> {
      if (isThawed.getAndSet(true)) {
        throw new IllegalStateException("this owner has been thawed already");
      }
      return wake(stale, call);
    };
  }

  private synchronized <R> R wake(StaleCopy stale, Supplier<R> call) {
    waking = stale;
    try {
      R result = call.get();
      if (waking != null) {
        throw new IllegalStateException("the code that was given made no call to this object");
      }
      return result;
    } finally {
      waking = null;
    }
  }

  synchronized void forgetEverything() {
    state = new MemoryState();
    epoch = 1;
    instance = null;
    sockets.clear();
    socketOutputs.clear();
    alarmsCalls.clear();
  }

  private void activate() {
    if (instance == null) {
      instance = type.newInstance(object);
      tell(new Presence(true, List.of(), List.of(), 0));
      if (!sockets.isEmpty()) {
        tell(new Presence(false, sockets, List.of(), sockets.size()));
      }
    }
  }

  /** A cluster only logs the failure of a hook, but a test should not pass over it. */
  private void tell(Presence change) {
    if (type.hasPresenceHook()) {
      var json = ByteString.copyFromUtf8(Json.of(Map.of("change", change)).toString());
      Outcome outcome = runTurn(ObjectType.PRESENCE_HOOK, new Arguments(json, false));
      if (outcome instanceof Outcome.Failed failed) {
        throw new ObjectFailedException(failed.detail());
      }
    }
  }

  private Outcome runTurn(String method, Arguments arguments) {
    return runTurn(method, arguments, List.of(), new AppliedCalls(neighbours));
  }

  private Outcome runTurn(
      String method, Arguments arguments, List<String> waiting, AppliedCalls calls) {
    var journal = new CallJournal();
    Outcome outcome;
    for (int wholeRuns = 0; ; ) {
      state.use(journal);
      outcome = journal.checked(instance.run(method, arguments, state));
      if (journal.wanted() == null && ++wholeRuns >= runsPerTurn.getAsInt()) {
        break;
      }
      state.rollBack();
      instance = type.newInstance(object);
      if (journal.wanted() != null) {
        journal.answer(calls.answerToWanted(journal, object, waiting));
      }
    }
    if (outcome instanceof Outcome.Returned) {
      socketOutputs.addAll(state.socketOutputs());
      if (state.deletesObject()) {
        // The object stays active, as on a host, but nothing in its plain fields survives.
        instance = type.newInstance(object);
      }
      state.commit();
      dropClosedSockets();
    } else {
      state.rollBack();
    }
    return outcome;
  }
}
