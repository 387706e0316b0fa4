package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.MethodReferences;
import io.tenure.host.reply.Replies;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.io.Serializable;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * One object under test. Arguments and results pass through JSON, as they do for a real caller.
 *
 * <p>A call that the object refuses throws its {@link Rejected}. One whose code fails throws an
 * {@link ObjectFailedException}. Either way its writes and events are rolled back.
 */
@SuppressWarnings({"FunctionalInterfaceClash", "TypeParameterUnusedInFormals"})
public final class TestObject<T extends DurableObject> {
  private final Class<T> type;
  private final LocalClient client;

  TestObject(Class<T> type, LocalClient client) {
    this.type = type;
    this.client = client;
  }

  /** Calls a method by its name, as a client does. It suits any number of arguments. */
  public Json call(String method, Map<String, ?> arguments) {
    return decode(run(method, arguments), Json.class);
  }

  /** Calls the method that a reference names, as in {@code call(Counter::get)}. */
  public <R> R call(MethodReferences.Returning0<T, R> method) {
    return invoke(method);
  }

  public void call(MethodReferences.Void0<T> method) {
    invoke(method);
  }

  public <A, R> R call(MethodReferences.Returning1<T, A, R> method, A a) {
    return invoke(method, a);
  }

  public <A> void call(MethodReferences.Void1<T, A> method, A a) {
    invoke(method, a);
  }

  public <A, B, R> R call(MethodReferences.Returning2<T, A, B, R> method, A a, B b) {
    return invoke(method, a, b);
  }

  public <A, B> void call(MethodReferences.Void2<T, A, B> method, A a, B b) {
    invoke(method, a, b);
  }

  public <A, B, C, R> R call(MethodReferences.Returning3<T, A, B, C, R> method, A a, B b, C c) {
    return invoke(method, a, b, c);
  }

  public <A, B, C> void call(MethodReferences.Void3<T, A, B, C> method, A a, B b, C c) {
    invoke(method, a, b, c);
  }

  /**
   * Makes a call as another object would, and so reaches {@code @Internal} methods too, as in
   * {@code order.callFrom("till", "north", () -> order.call(Order::paid))}.
   */
  public <R> R callFrom(String callerType, String callerName, Supplier<R> call) {
    return client.callFrom(callerType + "/" + callerName, call);
  }

  /** The same, for a call that returns nothing. */
  public void callFrom(String callerType, String callerName, Runnable call) {
    client.callFrom(
        callerType + "/" + callerName,
        () -> {
          call.run();
          return null;
        });
  }

  /** Sends a request to the object's {@code onRequest}, from a client that has a scope for it. */
  public WebResponse request(WebRequest request) {
    return responseTo(WebExchange.send(client, request, /* isAuthorized= */ true));
  }

  /** The same, from a stranger. A path that is not {@code @Public} answers with 401. */
  public WebResponse requestWithoutToken(WebRequest request) {
    return responseTo(WebExchange.send(client, request, /* isAuthorized= */ false));
  }

  private static WebResponse responseTo(Reply reply) {
    return switch (reply.getStatus()) {
      case FORBIDDEN -> WebResponse.text(401, reply.getValue().toStringUtf8());
      case NOT_FOUND, UNKNOWN_METHOD -> WebResponse.text(404, reply.getValue().toStringUtf8());
      default -> WebExchange.responseIn(valueOf(reply));
    };
  }

  /** All the events that the object has emitted, oldest first. */
  public <E> List<E> events(Class<E> eventType) {
    return client.events().stream().map(json -> this.<E>decode(json, eventType)).toList();
  }

  /** Opens a socket on the object, tells its {@code onPresence}, and returns the socket's id. */
  public String connect() {
    return connect(Map.of());
  }

  /**
   * The same, with parameters for {@code onConnect}, which may refuse it with a {@link Rejected}.
   */
  public String connect(Map<String, String> parameters) {
    return valueOf(client.connect(parameters)).toStringUtf8();
  }

  /** Opens a raw socket, which the object may refuse with a {@link Rejected}. */
  public TestRawSocket connectRaw() {
    return connectRaw("/", Map.of(), List.of());
  }

  /**
   * The same, with what {@code onConnect} is to see.
   *
   * @param target the path after the object's name, and perhaps a query, as in "/sync?user=ann"
   */
  public TestRawSocket connectRaw(
      String target, Map<String, String> headers, List<String> subprotocols) {
    return client.raw.socket(
        valueOf(client.raw.connect(target, headers, subprotocols)).toStringUtf8());
  }

  /** Makes a call on a socket, as in {@code callOn(socket, () -> room.call(Room::leave))}. */
  public <R> R callOn(String socketId, Supplier<R> call) {
    return client.callOn(socketId, call);
  }

  /** The same, for a call that returns nothing. */
  public void callOn(String socketId, Runnable call) {
    client.callOn(
        socketId,
        () -> {
          call.run();
          return null;
        });
  }

  /** All that the object has sent to this socket with {@code sendTo}, oldest first. */
  public <M> List<M> messages(String socketId, Class<M> messageType) {
    return client.messagesTo(socketId).stream()
        .map(json -> this.<M>decode(json, messageType))
        .toList();
  }

  /** False once the test or the object has closed the socket. */
  public boolean isOpen(String socketId) {
    return client.isOpen(socketId);
  }

  /**
   * Sends an update to a {@link io.tenure.api.YjsRoom} on this socket, as an editor does. If it is
   * refused, this throws as a call would, and the socket is closed.
   */
  public void sendYjsUpdate(String socketId, byte[] update) {
    var _ = valueOf(new LocalEditor(client).send(socketId, update));
  }

  /** What a new editor of a {@link io.tenure.api.YjsRoom} would get, as one update. */
  public byte[] yjsDocument() {
    return new LocalEditor(client).document();
  }

  /** Closes the socket, and tells the object's {@code onPresence}. */
  public void disconnect(String socketId) {
    client.disconnect(socketId);
  }

  /**
   * Ends the object's owner between two calls. The next owner has only the durable state, and hears
   * again of the sockets that are open. Static fields survive here, though not on a cluster.
   */
  public void crashOwner() {
    client.crashOwner();
  }

  /**
   * Makes a call whose owner crashes after running the turn, but before saving it. The call is
   * retried at the next owner, as an edge would do, and its result there is returned.
   */
  public <R> R crashOwnerDuring(Supplier<R> call) {
    return freezeOwnerDuring(call).thaw();
  }

  /** The same, for a call that returns nothing. */
  public void crashOwnerDuring(Runnable call) {
    freezeOwnerDuring(call).thaw();
  }

  /**
   * Freezes the owner just as it starts this call's turn. A new owner takes over, and serves the
   * calls that the test makes from now on. See {@link FrozenOwner#thaw} for what happens next.
   */
  public <R> FrozenOwner<R> freezeOwnerDuring(Supplier<R> call) {
    return client.freezeOwnerDuring(call);
  }

  /** The same, for a call that returns nothing. */
  public FrozenOwner<Void> freezeOwnerDuring(Runnable call) {
    return client.freezeOwnerDuring(
        () -> {
          call.run();
          return null;
        });
  }

  void forgetEverything() {
    client.forgetEverything();
  }

  private <R> R invoke(Serializable reference, Object... values) {
    Method method = MethodReferences.resolve(reference, type);
    var arguments = new LinkedHashMap<String, Object>();
    for (int i = 0; i < values.length; i++) {
      arguments.put(method.getParameters()[i].getName(), values[i]);
    }
    ByteString result = run(method.getName(), arguments);
    return method.getReturnType() == void.class
        ? null
        : decode(result, method.getGenericReturnType());
  }

  private ByteString run(String method, Map<String, ?> arguments) {
    return valueOf(client.call(method, arguments));
  }

  static ByteString valueOf(Reply reply) {
    if (reply.getStatus() == Status.OK) {
      return reply.getValue();
    } else if (Replies.answerIn(reply)
        instanceof CallAnswer.Rejected(Outcome.Rejected(var detail, var code, var data))) {
      throw new Rejected(code.isEmpty() ? null : code, detail, Json.parse(data));
    }
    String detail = reply.getValue().toStringUtf8();
    throw reply.getStatus() == Status.BAD_REQUEST
        ? new IllegalArgumentException(detail)
        : new ObjectFailedException(detail);
  }

  private <R> R decode(ByteString json, Type as) {
    return JsonMapping.VALUES.readValue(json.toStringUtf8(), JsonMapping.VALUES.constructType(as));
  }
}
