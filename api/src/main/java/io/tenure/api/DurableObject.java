package io.tenure.api;

import io.tenure.api.spi.ObjectContext;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;

/**
 * A named object with durable state, of which exactly one copy is live.
 *
 * {@snippet :
 * public final class Counter extends DurableObject {
 *   private final Cell<Long> total = cell("total", 0L);
 *
 *   public long add(long by) { return total.update(n -> n + by); }
 *   public long get() { return total.get(); }
 * }
 * }
 *
 * <p>Each public method that is not {@link Internal} can be called from outside, with its
 * parameters as named JSON arguments. One call is one <b>turn</b>. An object's turns run one at a
 * time, so it needs no locks. A turn is a transaction: if the method returns, all its writes and
 * events are saved before anybody hears of them, and if it throws, none are.
 *
 * <p>Three things to keep in mind:
 *
 * <ul>
 *   <li><b>Only cells, maps, logs and the {@linkplain #sql database} last.</b> A plain field is at
 *       most a cache: the object may be constructed afresh before any turn, and always is after one
 *       that threw.
 *   <li><b>A turn may be run more than once</b>, for instance when it reads state that has to be
 *       fetched first. Only one run counts, but what the others did to the outside world stays
 *       done. Use {@link #startEffect} for that.
 *   <li><b>Each read gives a new copy</b> of the value that was written. Changing the copy changes
 *       nothing until it is written back. When a value's type changes, see {@link Versioned}.
 * </ul>
 *
 * <p>Declare state in field initialisers or in the constructor, which takes no arguments and may
 * read state but not write it. Each cell, map and log needs a name of its own; that name, not the
 * Java field's, is what finds the data again.
 */
public abstract class DurableObject {
  final ObjectContext context = ObjectContext.claim();

  protected DurableObject() {}

  /** This object's name, as callers give it. */
  protected final String name() {
    return context.name();
  }

  /** The time by the owner's clock. Tests can control this one, unlike {@link Instant#now}. */
  protected final Instant now() {
    return context.now();
  }

  /**
   * A new random UUID, which no client can predict. Unlike {@link java.util.UUID#randomUUID}, it
   * gives the same ids in the same order whenever this turn runs again, so they may be passed to
   * other objects. The constructor may not ask, because it runs again after each failover.
   */
  protected final String randomId() {
    return context.randomId();
  }

  /**
   * A value or a secret that the host was given with {@code --config} or {@code --config-file}. If
   * there is none of this name, the turn fails and says so.
   */
  protected final String config(String name) {
    return context.config(name, null);
  }

  /** A value that the host was given, or the fallback if there is none of this name. */
  protected final String config(String name, String fallback) {
    return context.config(name, Objects.requireNonNull(fallback, "fallback"));
  }

  /**
   * Who made the present call. It is empty if the edge asks for no tokens, for a message or a call
   * from another object, and in hooks that no client has asked for. The constructor may not ask,
   * because it runs for whoever happens to come first.
   */
  protected final Optional<Caller> caller() {
    return context.caller();
  }

  /**
   * Override this to hear of sockets that open and close. It runs as an ordinary turn, so it may
   * write and emit, but no client can call it. Changes come in batches, shortly after the fact. One
   * that throws is rolled back, and its ids are told one at a time, with retries and a dead letter.
   * The {@linkplain Presence#first first} change may send messages, but may not call.
   */
  protected void onPresence(Presence change) {}

  /**
   * Override this to use alarms. It runs as an ordinary turn once an alarm is due, and wakes the
   * object if need be. The turn removes the alarm, so it takes effect exactly once; set it again
   * here to repeat it. If this throws, it is tried again later, with a growing pause.
   */
  protected void onAlarm(Alarm alarm) {}

  /**
   * Has {@link #onAlarm} called at this time, or as soon after it as possible. It replaces any
   * alarm of the same name. Like a write, it counts only if the turn returns.
   */
  protected final void setAlarm(String name, Instant time) {
    context.setAlarm(name, time);
  }

  /** Removes the alarm, if there is one of this name. */
  protected final void clearAlarm(String name) {
    context.clearAlarm(name);
  }

  /** The time for which the alarm is set, unless it has run or been cleared. */
  protected final Optional<Instant> alarmTime(String name) {
    return context.alarmTime(name);
  }

  /**
   * Deletes all of this object's state, its alarms, and the events of earlier turns. From here on
   * it looks new, and a further write creates it again. Event numbers go on, sockets stay open, and
   * messages and effects that are under way are not called back. Like a write, this counts only if
   * the turn returns.
   */
  protected final void deleteObject() {
    context.deleteObject();
  }

  /**
   * Drops the kept events of earlier turns, so that no subscriber can have them replayed. Call it
   * when you delete data that those events quote. A socket that still lacks one gets a {@code
   * reset}. Event numbers go on. Like a write, this counts only if the turn returns.
   */
  protected final void dropEvents() {
    context.dropEvents();
  }

  /**
   * Override this to decide who may open a socket, and throw {@link Rejected} to refuse one. It
   * runs as an ordinary turn, once for each socket, before that gets any event or makes any call.
   */
  protected void onConnect(Connection connection) {}

  /**
   * Override this to answer HTTP requests to {@code /v1/http/{type}/{name}/...}. It is an ordinary
   * turn: if it returns, with whatever status, its writes are saved before the response leaves. For
   * a {@code GET} it may not write. A request needs a scope for the object, unless the override is
   * {@link Public}.
   */
  protected WebResponse onRequest(WebRequest request) {
    return WebResponse.empty(404);
  }

  /**
   * The id of the socket on which the present call came, if it came on one. A {@link ReadOnly}
   * method may not ask, because one run of it may answer many sockets.
   */
  protected final Optional<String> callingSocket() {
    return context.callingSocket();
  }

  /**
   * Sends {@code data}, as JSON, to one socket once the turn is saved. Unlike an event it is not
   * kept, and a failover may lose it. The socket is then told so. A socket that has gone is passed
   * over.
   */
  protected final void sendTo(String socket, Object data) {
    context.sendTo(List.of(socket), data);
  }

  /** The same, to several. */
  protected final void sendTo(Collection<String> sockets, Object data) {
    context.sendTo(sockets, data);
  }

  /**
   * Closes a socket once the turn is saved. Its client is told the code and the reason, as for a
   * {@link Rejected}. Like a message, this may be lost in a failover.
   */
  protected final void closeSocket(String socket, String code, String reason) {
    context.closeSocket(socket, new Rejected(code, Objects.requireNonNull(reason, "reason")));
  }

  /**
   * Override this, or {@link #onBytes}, to take raw sockets on {@code /v1/raw/{type}/{name}}. Each
   * message is an ordinary turn, and a socket's messages apply once and in order. If this throws,
   * the turn is rolled back and the socket is closed.
   */
  protected void onText(String socket, String text) {}

  /** The same for a binary message. */
  protected void onBytes(String socket, byte[] bytes) {}

  /**
   * Override this to hear that a raw socket has closed, whichever side has closed it. It runs as a
   * turn, once for each socket that was admitted, and can still read that socket's attachment. The
   * code is 1006 if the socket was lost. If this throws, it is rolled back and not tried again.
   */
  protected void onSocketClose(String socket, int code, String reason) {}

  /**
   * Sends a message on a raw socket once the turn is saved. If it cannot be delivered, the socket
   * closes, so a client never sees a gap. A socket that has gone is passed over.
   */
  protected final void sendText(String socket, String text) {
    context.sendText(List.of(socket), text);
  }

  /** The same, to several. */
  protected final void sendText(Collection<String> sockets, String text) {
    context.sendText(sockets, text);
  }

  /** The same for a binary message. */
  protected final void sendBytes(String socket, byte[] bytes) {
    context.sendBytes(List.of(socket), bytes);
  }

  /** The same, to several. */
  protected final void sendBytes(Collection<String> sockets, byte[] bytes) {
    context.sendBytes(sockets, bytes);
  }

  /**
   * Closes a raw socket once the turn is saved, after all that was sent to it before.
   *
   * @param code one that a WebSocket may carry, such as 1000, or 4000 to 4999
   * @param reason only its first 123 bytes are sent
   */
  protected final void closeSocket(String socket, int code, String reason) {
    context.closeSocket(socket, code, Objects.requireNonNull(reason, "reason"));
  }

  /** The ids of the raw sockets that are open. In {@link #onConnect}, that one is among them. */
  protected final List<String> openSockets() {
    return context.openSockets();
  }

  /** Saves up to 16 KiB of JSON with a raw socket, until that has closed. Null removes it. */
  protected final void setAttachment(String socket, Object value) {
    context.setAttachment(socket, value);
  }

  /** What was last saved with this raw socket, if anything. */
  protected final <T> Optional<T> attachmentOf(String socket, Class<T> type) {
    return context.attachmentOf(socket).map(json -> json.as(type));
  }

  /**
   * In the {@link #onConnect} of a raw socket, agrees on one of the subprotocols that its client
   * offers. Without this, it gets the first.
   */
  protected final void acceptSubprotocol(String subprotocol) {
    context.acceptSubprotocol(Objects.requireNonNull(subprotocol, "subprotocol"));
  }

  /**
   * Override this to put your own rules before everything that a client does: each call of a
   * method, each HTTP request, and each socket that opens. It runs first in that same turn, and can
   * read state and {@link #caller}, but cannot write. Throw {@link Rejected} to refuse. Calls and
   * messages from other objects do not come here.
   */
  protected void onClientCall(ClientCall call) {}

  /**
   * Runs each of its tasks later, as a turn of this object, for as long as this instance lives. It
   * is for a type that {@linkplain KeepsInstance keeps its instance}, and may be given to a
   * library. Tasks can be added only in the object's turns. For work that must happen, {@link
   * #setAlarm}.
   */
  protected final ScheduledExecutorService turnScheduler() {
    return context.turnScheduler();
  }

  /** Another object, to send messages to or to call. It exists from its first use. */
  protected final <T extends DurableObject> ObjectRef<T> object(Class<T> type, String name) {
    return new ObjectRef<>(context, type, context.typeNameOf(type), name);
  }

  /** The same, by the name that clients use for the type. */
  protected final ObjectRef<?> object(String type, String name) {
    return new ObjectRef<>(context, DurableObject.class, type, name);
  }

  /** The object whose message or call this turn is running, if any. No client can forge it. */
  protected final Optional<ObjectRef<?>> callingObject() {
    return context.callingObject().map(it -> it.split("/", 2)).map(it -> object(it[0], it[1]));
  }

  /**
   * Override this to hear of a message that its receiver has refused or could not run. It is an
   * ordinary turn, and takes effect exactly once. If it throws, it is tried again, and later
   * messages to that receiver wait. Without it, such a message is kept as a dead letter, for an
   * operator to resend or discard.
   */
  protected void onUndelivered(Undelivered message) {}

  /**
   * Runs the effect once this turn has been saved, and not at all if the turn throws.
   *
   * @return the effect's key, by which {@link #onEffect} can recognise it
   */
  protected final String startEffect(Effect effect) {
    return context.startEffect(effect);
  }

  /**
   * A response for {@link #onRequest} whose body is what an effect {@linkplain Effect.Context#write
   * writes}. This turn must have started the effect. The body ends once the effect has returned and
   * {@link #onEffect} is saved. If the effect fails or its owner is lost, the response is broken
   * off, so that no client takes a part for the whole.
   */
  protected final WebResponse streamOf(String effectKey, String contentType) {
    context.streamEffect(Objects.requireNonNull(effectKey, "effectKey"));
    return WebResponse.streaming(contentType, effectKey);
  }

  /**
   * Stops the effect with this key. Its thread is interrupted, none of its events follows this
   * turn, and no later owner starts it. {@link #onEffect} then hears of a failure with the code
   * {@code cancelled}. What it has done outside stays done. Like a write, this counts only if the
   * turn returns.
   *
   * @return false if there is no such effect, or it has been cancelled or reported already
   */
  protected final boolean cancelEffect(String key) {
    return context.cancelEffect(Objects.requireNonNull(key, "key"));
  }

  /**
   * Override this to hear how an effect ended. It is an ordinary turn, and takes effect exactly
   * once for each effect. If it throws, it is tried again with a growing pause.
   */
  protected void onEffect(EffectResult result) {}

  /** Declares a cell of the initial value's class, which must not be generic. */
  protected final <T> Cell<T> cell(String name, T initial) {
    Objects.requireNonNull(initial, "a cell that starts as null needs a type: cell(name, type)");
    Class<?> type = initial instanceof Enum<?> e ? e.getDeclaringClass() : initial.getClass();
    if (type.getTypeParameters().length > 0) {
      throw new IllegalArgumentException(
          "cell '"
              + name
              + "' is generic, so say its type: cell(name, new TypeOf<>() {}, initial)");
    }
    return context.cell(name, type, initial);
  }

  /** Declares a cell that is null at first. */
  protected final <T> Cell<T> cell(String name, Class<T> type) {
    return context.cell(name, type, null);
  }

  /** Declares a cell of a wider type than its initial value's. */
  protected final <T> Cell<T> cell(String name, Class<T> type, T initial) {
    return context.cell(name, type, initial);
  }

  /** Declares a cell of a generic type. */
  protected final <T> Cell<T> cell(String name, TypeOf<T> type, T initial) {
    return context.cell(name, type.type(), initial);
  }

  /** Declares an ordered map. */
  protected final <V> DurableMap<V> map(String name, Class<V> valueType) {
    return context.map(name, valueType);
  }

  /** Declares an ordered map with values of a generic type. */
  protected final <V> DurableMap<V> map(String name, TypeOf<V> valueType) {
    return context.map(name, valueType.type());
  }

  /** Declares a log that keeps all its entries. */
  protected final <E> DurableLog<E> log(String name, Class<E> entryType) {
    return context.log(name, entryType, Long.MAX_VALUE);
  }

  /** Declares a log that keeps only its last {@code keep} entries. */
  protected final <E> DurableLog<E> log(String name, Class<E> entryType, long keep) {
    return context.log(name, entryType, keep);
  }

  /** Declares a log of a generic type that keeps all its entries. */
  protected final <E> DurableLog<E> log(String name, TypeOf<E> entryType) {
    return context.log(name, entryType.type(), Long.MAX_VALUE);
  }

  /** Declares a log of a generic type that keeps only its last {@code keep} entries. */
  protected final <E> DurableLog<E> log(String name, TypeOf<E> entryType, long keep) {
    return context.log(name, entryType.type(), keep);
  }

  /** This object's SQL database. It is empty at first, and costs nothing unless it is used. */
  protected final Sql sql() {
    return context.sql();
  }

  /**
   * Sends {@code data}, as JSON, to this object's subscribers once the turn is saved.
   *
   * @return the event's number; an object's events count from 1, without gaps
   */
  protected final long emit(Object data) {
    return context.emit(data);
  }

  /**
   * The number of this object's latest event, or 0. Return it with a snapshot, and the caller knows
   * after which event to subscribe.
   */
  protected final long lastEvent() {
    return context.lastEvent();
  }
}
