package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.shapes.Place;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One of the user's classes. Any thread may use it. */
public interface ObjectType {
  /** Runs like a method, with a {@code Presence} named "change", but is not among the methods. */
  String PRESENCE_HOOK = "onPresence(Presence)";

  /** The same, with an {@code Alarm} named "alarm". */
  String ALARM_HOOK = "onAlarm(Alarm)";

  /** The same, with a {@code Connection} named "connection". */
  String CONNECT_HOOK = "onConnect(Connection)";

  /** The same, with the {@code Report} of a message as its arguments. */
  String UNDELIVERED_HOOK = "onUndelivered(Undelivered)";

  /** The same, with the {@code Report} of an effect as its arguments. */
  String EFFECT_HOOK = "onEffect(EffectResult)";

  /** The same as {@link #CONNECT_HOOK}, for a raw socket. */
  String RAW_CONNECT_HOOK = "onConnect(raw Connection)";

  /** These two take a raw socket's message, which is all of their arguments. */
  String TEXT_HOOK = "onText(String, String)";

  String BYTES_HOOK = "onBytes(String, byte[])";

  /** Runs like a method, with the arguments "socket", "code" and "reason". */
  String SOCKET_CLOSE_HOOK = "onSocketClose(String, int, String)";

  /** It has no turn of its own, but runs first in each turn that a client has asked for. */
  String CLIENT_CALL_HOOK = "onClientCall(ClientCall)";

  /** Runs the first timer of an instance that is {@linkplain InstanceLife kept}. */
  String TIMER = "timer()";

  /** It has no turn of its own, but runs last in each turn in which an editor changes a room. */
  String EDIT_HOOK = "onEdit()";

  Set<String> methods();

  Set<String> readOnlyMethods();

  /** It runs none of the user's code. The method and the parameter need not exist. */
  default ParameterForm formOf(String method, String parameter) {
    return ParameterForm.EITHER;
  }

  default Exposure exposure() {
    return Exposure.USUAL;
  }

  /** If not, constructing an object afresh loses nothing that its code could miss. */
  default boolean mayHavePlainFields() {
    return true;
  }

  /** Takes one of the constants above, such as {@link #ALARM_HOOK}. */
  default boolean hasHook(String hook) {
    return false;
  }

  /** Whether it is an application's type whose objects take {@link io.tenure.payload.YjsCalls}. */
  default boolean isYjsRoom() {
    return false;
  }

  default boolean hasRawSockets() {
    return hasHook(TEXT_HOOK) || hasHook(BYTES_HOOK);
  }

  default InstanceLife instanceLife() {
    return InstanceLife.CACHE;
  }

  /**
   * Runs an effect's code on this thread, and lets nothing that it throws escape. The outcome is
   * {@link Outcome.Unavailable} if this jar cannot start the effect, which is then no attempt at
   * it.
   */
  default Outcome runEffect(EffectRun run) {
    return new Outcome.Unavailable("this type has no effects", /* hasCalledOut= */ false);
  }

  /**
   * The rows that an operator's deletion of an object is to write, given the state that it is about
   * to delete. Only a Yjs room has any. It may throw {@link TurnState.NotLoaded}.
   */
  default Map<ByteString, ByteString> rowsLeftByDeletion(TurnState state) {
    return Map.of();
  }

  /** Where its objects leave values for later code to read. This may run the user's code. */
  default List<Place> places() {
    return List.of();
  }

  /**
   * Says why this code could not read a row of an object's cell, map or log, and names that field.
   * Empty if it could, and for any other row. This may run the user's code.
   */
  default Optional<String> whyUnreadable(String objectName, ByteString key, ByteString value) {
    return Optional.empty();
  }

  /** Says what is wrong with the arguments, if anything. This may run the user's code. */
  Optional<Outcome.BadArguments> check(String method, Arguments arguments);

  /** Of "type/name". Runs none of the user's code: the object is constructed in its first turn. */
  Instance newInstance(String object);

  /** Whether it has any use for {@link #forecast}. */
  default boolean makesForecasts() {
    return false;
  }

  /**
   * The loop asks this as a call joins its object's queue. It may return null, and runs no code.
   */
  default Forecast forecast(Forecast.WaitingCall call) {
    return null;
  }

  /** One object in memory. */
  interface Instance {
    /** Runs the user's code, and lets nothing that it throws escape. */
    Outcome run(String method, Arguments arguments, TurnState state);

    /** The host will not use it again. Its code may still be running, on another thread. */
    default void discard() {}

    /** For one that is kept: whether its plain fields are gone, as with its process. */
    default boolean isLost() {
      return false;
    }

    /** For one that is kept: when its first timer is due, or {@link Long#MAX_VALUE}. */
    default long nextTimerNanos() {
      return Long.MAX_VALUE;
    }

    /** The present time, by the clock of its timers. */
    default long timerClockNanos() {
      return 0;
    }

    /**
     * Reads what lies so many links from here, to bring it into the processor's cache. It runs none
     * of the user's code, and the sum means nothing.
     */
    default int touch(int depth) {
      return 0;
    }
  }
}
