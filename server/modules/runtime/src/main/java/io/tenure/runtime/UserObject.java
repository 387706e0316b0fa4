package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Caller;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.Json;
import io.tenure.api.ObjectRef;
import io.tenure.api.Rejected;
import io.tenure.api.spi.ObjectContext;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.binding.ArgumentMismatch;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.fields.Fields;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.outgoing.Outgoing;
import java.io.Serializable;
import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The host's side of one of the user's objects in memory: all that its code can ask for, in any
 * language. A subclass runs that code. There are millions, so it has few fields.
 */
public abstract class UserObject implements ObjectType.Instance, ObjectContext {
  private final TypeServices type;
  private final String object;

  /** Null between turns. */
  private GuardedState state;

  /** Null until the object asks for it. */
  private SqlEngine.Database sql;

  protected UserObject(TypeServices type, String object) {
    this.type = type;
    this.object = object;
  }

  protected final TypeServices services() {
    return type;
  }

  /** Begins a run of a turn, which may not write yet. {@link #endRun} must follow. */
  protected final void beginRun(GuardedState guarded, Arguments arguments) {
    state = guarded;
    guarded.setArguments(arguments);
  }

  protected final void beginConstruction() {
    if (sql != null) {
      sql.forgetMigrations();
    }
    state.setConstructing(true);
  }

  /** For a run whose code has returned without a fault. */
  protected final void saveSql() {
    if (sql != null) {
      sql.save(state);
    }
  }

  /** A constructor's timers belong to the instance, and not to the turn that happens to make it. */
  protected final void noteChangeOfTimers() {
    GuardedState current = state;
    if (current != null && current.belongsToThisThread() && !current.isConstructing()) {
      current.noteChange();
    }
  }

  protected final void endRun() {
    boolean isHalfBuilt = state != null && state.isConstructing();
    if (isHalfBuilt || (sql != null && sql.hasWritten())) {
      state.noteChange();
    }
    dropUnsavedSql();
    state = null;
  }

  /** The outcome of a run that has a fault, or whose code has thrown. */
  protected final Outcome failedRun(
      Failures failures, Arguments arguments, GuardedState guarded, Throwable thrown) {
    noteEnding(guarded, thrown);
    Throwable failure = guarded.fault() == null ? thrown : guarded.fault();
    // The sender's jar has bound the same arguments, so only this jar can be at fault if they do
    // not
    // fit. A value's own constructor may refuse it for other reasons.
    boolean waitsForJar =
        arguments.reading() == Arguments.Reading.AS_STORED_OR_LATER
            && (failure instanceof ArgumentMismatch || Failures.isJarMismatch(failure));
    return waitsForJar ? failures.waitForJar(failure, name()) : failures.outcomeOf(failure, name());
  }

  private static void noteEnding(TurnState turnState, Throwable thrown) {
    try {
      turnState.callJournal().runEndedWith(thrown);
    } catch (Throwable _) {
      // The exception's own getCause has thrown, so it names no call as its cause.
    }
  }

  /** The running turn's state. No other thread gets it, and nobody does after the turn. */
  public GuardedState state() {
    GuardedState current = state;
    if (current == null || !current.belongsToThisThread()) {
      throw new Violation("an object's state may be used only in its own turn, on that thread");
    }
    return current;
  }

  @Override
  public String name() {
    return object.substring(object.indexOf('/') + 1);
  }

  @Override
  public Instant now() {
    InstantSource clock = type.environment().clock();
    GuardedState current = state;
    // Not every run of a turn constructs the object, so a constructor's readings are not repeated.
    boolean isInMethod =
        current != null && current.belongsToThisThread() && !current.isConstructing();
    return isInMethod ? current.callJournal().now(clock) : clock.instant();
  }

  @Override
  public String randomId() {
    requireMethod("draw a randomId(), since it would get another each time that it runs");
    return state().randomId();
  }

  @Override
  public String config(String name, String fallback) {
    return type.environment().valueOf(name, fallback);
  }

  @Override
  public <T> Cell<T> cell(String field, Type valueType, T initial) {
    return declare(field).cell(this, field, valueType, initial);
  }

  @Override
  public <V> DurableMap<V> map(String field, Type valueType) {
    return declare(field).map(this, field, valueType);
  }

  @Override
  public <E> DurableLog<E> log(String field, Type entryType, long keep) {
    return declare(field).log(this, field, entryType, keep);
  }

  @Override
  public SqlEngine.Database sql() {
    var _ = state();
    sql = sql != null ? sql : type.sql().open(this, type.environment().clock());
    return sql;
  }

  private void dropUnsavedSql() {
    if (sql != null) {
      sql.close();
    }
  }

  @Override
  public long emit(Object data) {
    if (type.isYjsRoom()) {
      throw state().remember(RoomInstance.refusalToEmit());
    }
    return state().emit(JsonEncoder.EVENTS.encode(data));
  }

  @Override
  public void streamEffect(String key) {
    if (!state().streamEffect(key)) {
      throw state.remember(
          new Violation("streamOf takes the key of an effect that this turn has started"));
    }
  }

  @Override
  public byte[] yjsDocument() {
    requireMethod("read the document");
    return RoomInstance.running().since(null).updates().getFirst().toByteArray();
  }

  @Override
  public byte[] latestYjsEdit() {
    requireMethod("ask for the latest edit");
    return RoomInstance.running().latestEdit().toByteArray();
  }

  @Override
  public void applyYjsUpdate(byte[] update) {
    requireMethod("edit the document");
    var _ = RoomInstance.running().apply(ByteString.copyFrom(update));
  }

  @Override
  public Optional<Caller> caller() {
    requireMethod("ask for the caller, since later calls have others");
    return state.arguments().caller().get();
  }

  @Override
  public Optional<String> callingObject() {
    requireMethod("ask for the caller, since later calls have others");
    return Optional.of(state.arguments().callingObject()).filter(name -> !name.isEmpty());
  }

  /** A call has its turn run again on a new instance, which lacks that turn's timer or socket. */
  @SuppressWarnings("ReferenceEquality")
  public final void requireMayCall() {
    requireMethod("call another object");
    if (state.arguments() == Arguments.OF_TIMER) {
      throw state.remember(
          new Violation("a timer may not call another object; send it a message instead"));
    } else if (type.instanceLife() == InstanceLife.KEPT
        && state.arguments().socket() != 0
        && type.hasRawSockets()) {
      throw state.remember(
          new Violation(
              "a call of another object replaces the instance, and that closes its raw sockets."
                  + " In a socket's turn, send a message instead, or have the type resume sockets"));
    }
  }

  protected final void requireMethod(String action) {
    if (state().isConstructing()) {
      throw new Violation("a constructor may not " + action);
    }
  }

  @Override
  public String typeNameOf(Class<?> objectClass) {
    return type.invocations().typeNameOf(objectClass);
  }

  @Override
  public Invocation invocationOf(Class<?> callee, Serializable methodReference, List<?> arguments) {
    return type.invocations().of(callee, methodReference, arguments);
  }

  @Override
  public Invocation invocationByName(
      Class<?> callee, String typeName, String method, Map<String, ?> arguments) {
    return type.invocations().byName(callee, typeName, method, arguments);
  }

  @Override
  public void send(ObjectRef<?> receiver, Invocation message) {
    state()
        .post(
            type.invocations()
                .message(receiver, message, type.hasHook(ObjectType.UNDELIVERED_HOOK)));
  }

  @Override
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <R> R call(
      ObjectRef<?> callee, Invocation call, Duration timeout, boolean isIndependent, String name) {
    requireMayCall();
    return (R) type.invocations().call(state(), callee, call, timeout, isIndependent, name);
  }

  @Override
  public boolean cancelEffect(String key) {
    GuardedState current = state();
    boolean isBeingReported =
        state.arguments().report() != null
            && state.arguments().report().item() instanceof Outgoing.Effect effect
            && effect.key().equals(key);
    return !isBeingReported && current.cancelEffect(key);
  }

  @Override
  public long lastEvent() {
    return state().lastEvent();
  }

  @Override
  public void setAlarm(String name, Instant time) {
    if (!type.hasHook(ObjectType.ALARM_HOOK)) {
      throw new Violation("an object that sets an alarm must override onAlarm");
    }
    AlarmTable alarms = AlarmTable.readFrom(state());
    state().changeAlarms(alarms, alarms.with(name, time));
  }

  @Override
  public void clearAlarm(String name) {
    AlarmTable alarms = AlarmTable.readFrom(state());
    if (alarms.find(name).isPresent()) {
      state().changeAlarms(alarms, alarms.without(name));
    }
  }

  @Override
  public Optional<Instant> alarmTime(String name) {
    return AlarmTable.readFrom(state())
        .find(name)
        .map(alarm -> Instant.ofEpochMilli(alarm.setForMillis()));
  }

  @Override
  public void deleteObject() {
    GuardedState current = state();
    if (type.isYjsRoom()) {
      RoomInstance.running().deleteObject();
    } else {
      current.deleteObject();
    }
    dropUnsavedSql();
  }

  @Override
  public void dropEvents() {
    if (type.isYjsRoom()) {
      throw new IllegalStateException(
          "a Yjs room's events are its updates, and go only with the room");
    }
    state().dropEvents();
  }

  @Override
  public Optional<String> callingSocket() {
    if (!state().mayUseSockets()) {
      throw new Violation(
          "a constructor or a @ReadOnly method may serve many sockets, and so may not ask which");
    }
    long socket = state.arguments().socket();
    return socket == 0 ? Optional.empty() : Optional.of(HexFormat.of().toHexDigits(socket));
  }

  @Override
  public void sendTo(Collection<String> sockets, Object data) {
    state().send(new SocketOutput.Message(List.copyOf(sockets), JsonEncoder.MESSAGES.encode(data)));
  }

  @Override
  public void closeSocket(String socket, Rejected why) {
    var rejected =
        new Outcome.Rejected(Limits.shorten(why.getMessage()), why.code().orElse(""), "null");
    state().send(new SocketOutput.Close(List.of(socket), rejected));
    if (type.hasRawSockets()) {
      // If it is a raw one, none of its later messages may apply.
      rawSockets().close(socket, RawSocketUse.REJECTED, rejected.detail());
    }
  }

  @Override
  public void closeSocket(String socket, int code, String reason) {
    rawSockets().close(socket, code, reason);
  }

  public final RawSocketUse rawSockets() {
    return new RawSocketUse(type, state());
  }

  @Override
  public void sendText(Collection<String> sockets, String text) {
    rawSockets().sendText(sockets, text);
  }

  @Override
  public void sendBytes(Collection<String> sockets, byte[] bytes) {
    rawSockets().send(sockets, /* isText= */ false, ByteString.copyFrom(bytes));
  }

  @Override
  public List<String> openSockets() {
    return rawSockets().open();
  }

  @Override
  public void setAttachment(String socket, Object value) {
    rawSockets().setAttachment(socket, value == null ? null : JsonEncoder.MESSAGES.encode(value));
  }

  @Override
  public Optional<Json> attachmentOf(String socket) {
    return Optional.ofNullable(rawSockets().attachmentOf(socket))
        .map(json -> Json.parse(json.toStringUtf8()));
  }

  @Override
  public void acceptSubprotocol(String subprotocol) {
    rawSockets().acceptSubprotocol(subprotocol);
  }

  @Override
  public ScheduledExecutorService turnScheduler() {
    throw new Violation("an object that uses timers must be marked @KeepsInstance");
  }

  /** The maker of this object's fields, which may be used only while it is constructed. */
  public Fields fieldsBeingDeclared() {
    GuardedState current = state;
    if (current == null || !current.isConstructing()) {
      throw new Violation("cells, maps and logs must be declared while the object is constructed");
    }
    return type.fields();
  }

  private Fields declare(String field) {
    Fields fields = fieldsBeingDeclared();
    if (!state.declare(field)) {
      throw new Violation("two fields are named '" + Limits.shorten(field) + "'");
    }
    return fields;
  }
}
