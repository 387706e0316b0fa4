package io.tenure.api;

import io.tenure.api.spi.MethodReferences;
import io.tenure.api.spi.ObjectContext;
import java.io.Serializable;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;

/**
 * Another object, as seen from within a turn. See {@link DurableObject#object(Class, String)}.
 *
 * <p><b>{@code send}</b> leaves a message, and does not wait. The message is saved with the turn,
 * and is applied exactly once, after this object's earlier messages to the same receiver. If the
 * receiver refuses it, {@link DurableObject#onUndelivered} hears of that.
 *
 * <p><b>{@code call}</b> waits for the answer, and this object runs nothing else meanwhile. It
 * throws the callee's {@link Rejected}, or a {@link CallFailed}. The call is part of this turn:
 * what the callee does is saved together with the turn, or not at all. A method that is not {@link
 * ReadOnly} locks its object until then, so one object takes only about ten such turns a second.
 * Send messages to a busier one, or call it {@link #independently}.
 */
@SuppressWarnings({"FunctionalInterfaceClash", "TypeParameterUnusedInFormals"})
public final class ObjectRef<T extends DurableObject> {
  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(5);

  private final ObjectContext context;
  private final Class<T> javaType;
  private final String type;
  private final String name;
  private final Duration timeout;
  private final boolean isIndependent;

  /** Empty unless its calls are independent, and have a name. */
  private final String callName;

  ObjectRef(ObjectContext context, Class<T> javaType, String type, String name) {
    this(context, javaType, type, name, USUAL_TIMEOUT, /* isIndependent= */ false, "");
  }

  private ObjectRef(
      ObjectContext context,
      Class<T> javaType,
      String type,
      String name,
      Duration timeout,
      boolean isIndependent,
      String callName) {
    this.callName = callName;
    this.isIndependent = isIndependent;
    this.context = context;
    this.javaType = javaType;
    this.type = Objects.requireNonNull(type, "type");
    this.name = Objects.requireNonNull(name, "name");
    this.timeout = Objects.requireNonNull(timeout, "timeout");
  }

  /** The type as clients name it, such as {@code todo-list}. */
  public String type() {
    return type;
  }

  public String name() {
    return name;
  }

  /** The same object, for calls that wait so long instead of 5 s. */
  public ObjectRef<T> within(Duration newTimeout) {
    return new ObjectRef<>(context, javaType, type, name, newTimeout, isIndependent, callName);
  }

  /**
   * The same object, for calls that are not part of this turn. Such a call is saved at once, keeps
   * no lock, and stays done even if this turn then throws. It suits a busy object, such as a source
   * of ids, and a record that must outlive a rejection.
   *
   * <p>If the turn is retried, a call with the same callee, method and arguments is applied once,
   * and gets its first answer. Any other call is a new one, and so are the calls of an alarm's next
   * attempt after it has thrown. A call to an object that this turn has locked fails with {@code
   * cycle}.
   *
   * <p>A retry reads another time, so such a call fails the turn once that has read {@code now()}.
   * Use {@link #independently(String)} there.
   */
  public ObjectRef<T> independently() {
    return new ObjectRef<>(context, javaType, type, name, timeout, /* isIndependent= */ true, "");
  }

  /**
   * The same object, for an independent call with this name. If the turn is retried, a call with
   * the same callee, method and name is applied once, and gets its first answer whatever its
   * arguments are. So it may pass the time, or state that changes.
   *
   * <p>A second call from this object with the same callee, method and name fails the whole turn,
   * and that cannot be caught. In a loop, put what tells the calls apart into the name, as in
   * {@code independently("charge " + item.id())}.
   *
   * @param callName the same in every attempt at this turn, and not empty
   */
  public ObjectRef<T> independently(String callName) {
    if (Objects.requireNonNull(callName, "callName").isEmpty()) {
      throw new IllegalArgumentException("the name of an independent call must not be empty");
    }
    return new ObjectRef<>(
        context, javaType, type, name, timeout, /* isIndependent= */ true, callName);
  }

  /** Sends a message by the method's name. It suits any number of arguments. */
  public void send(String method, Map<String, ?> arguments) {
    context.send(this, context.invocationByName(javaType, type(), method, arguments));
  }

  /** Sends a message to the method that a reference names, as in {@code send(Cart::empty)}. */
  public void send(MethodReferences.Void0<T> method) {
    context.send(this, request(method));
  }

  public <A> void send(MethodReferences.Void1<T, A> method, A a) {
    context.send(this, request(method, a));
  }

  public <A, B> void send(MethodReferences.Void2<T, A, B> method, A a, B b) {
    context.send(this, request(method, a, b));
  }

  public <A, B, C> void send(MethodReferences.Void3<T, A, B, C> method, A a, B b, C c) {
    context.send(this, request(method, a, b, c));
  }

  /** Calls a method by its name. It suits any number of arguments. */
  public Json call(String method, Map<String, ?> arguments) {
    return context.call(
        this,
        context.invocationByName(javaType, type(), method, arguments),
        timeout,
        isIndependent,
        callName);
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

  /** Such as {@code todo-list/groceries}. */
  @Override
  public String toString() {
    return type + "/" + name;
  }

  private <R> R invoke(Serializable method, Object... values) {
    return context.call(this, request(method, values), timeout, isIndependent, callName);
  }

  private ObjectContext.Invocation request(Serializable method, Object... values) {
    return context.invocationOf(javaType, method, Arrays.asList(values));
  }
}
