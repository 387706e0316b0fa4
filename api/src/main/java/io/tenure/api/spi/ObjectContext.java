package io.tenure.api.spi;

import io.tenure.api.Caller;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.Effect;
import io.tenure.api.Json;
import io.tenure.api.ObjectRef;
import io.tenure.api.Rejected;
import io.tenure.api.Sql;
import java.io.Serializable;
import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** The host's side of one {@link io.tenure.api.DurableObject}, which documents these methods. */
public interface ObjectContext {
  /** The host binds this around a constructor, which therefore needs no parameter. */
  ScopedValue<Supplier<ObjectContext>> OFFERED = ScopedValue.newInstance();

  /** The context of the object that this thread is constructing. */
  static ObjectContext claim() {
    ObjectContext context = OFFERED.isBound() ? OFFERED.get().get() : null;
    if (context == null) {
      throw new IllegalStateException("only Tenure constructs a DurableObject, when it is called");
    }
    return context;
  }

  String name();

  Optional<Caller> caller();

  Instant now();

  String randomId();

  /** A null fallback means that the value is required. */
  String config(String name, String fallback);

  <T> Cell<T> cell(String name, Type type, T initial);

  <V> DurableMap<V> map(String name, Type valueType);

  <E> DurableLog<E> log(String name, Type entryType, long keep);

  Sql sql();

  void streamEffect(String key);

  byte[] yjsDocument();

  byte[] latestYjsEdit();

  void applyYjsUpdate(byte[] update);

  long emit(Object data);

  long lastEvent();

  void deleteObject();

  void dropEvents();

  Optional<String> callingSocket();

  void sendTo(Collection<String> sockets, Object data);

  void closeSocket(String socket, Rejected why);

  void sendText(Collection<String> sockets, String text);

  void sendBytes(Collection<String> sockets, byte[] bytes);

  void closeSocket(String socket, int code, String reason);

  List<String> openSockets();

  void setAttachment(String socket, Object value);

  Optional<Json> attachmentOf(String socket);

  void acceptSubprotocol(String subprotocol);

  ScheduledExecutorService turnScheduler();

  void setAlarm(String name, Instant time);

  void clearAlarm(String name);

  Optional<Instant> alarmTime(String name);

  /** A method of another object, with its arguments by name. */
  record Invocation(String method, Map<String, ?> arguments, Type resultType) {}

  Invocation invocationOf(Class<?> type, Serializable methodReference, List<?> arguments);

  Invocation invocationByName(
      Class<?> type, String typeName, String method, Map<String, ?> arguments);

  String typeNameOf(Class<?> type);

  /** As "type/name". */
  Optional<String> callingObject();

  void send(ObjectRef<?> receiver, Invocation message);

  /** The name is empty unless the call is independent, and its author has named it. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  <R> R call(
      ObjectRef<?> callee, Invocation call, Duration timeout, boolean isIndependent, String name);

  String startEffect(Effect effect);

  boolean cancelEffect(String key);
}
