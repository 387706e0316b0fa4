package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ObjectRef;
import io.tenure.api.spi.ObjectContext;
import io.tenure.payload.BytesJson;
import io.tenure.runtime.outgoing.Invocations;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.runtime.outgoing.Outgoing;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Makes a script's calls and sends its messages, just as a Java object does by a method's name. */
final class ScriptCalls extends DurableObject {
  private final ScriptObject caller;

  private ScriptCalls(ScriptObject caller) {
    this.caller = caller;
  }

  static ScriptCalls of(ScriptObject caller) {
    return ScopedValue.where(ObjectContext.OFFERED, () -> caller)
        .call(() -> new ScriptCalls(caller));
  }

  void send(Frame in) {
    ObjectRef<?> receiver = object(in.text(), in.text());
    Outgoing.Message message =
        caller.type().invocations().message(receiver, invocationIn(in), /* mayComeBack= */ true);
    boolean fits = fitsOwnBundle(in) || message.fitsOwnJar();
    caller
        .state()
        .post(new Outgoing.Message(message.receiver(), message.method(), message.json(), fits));
  }

  /** Answers with the result, and with whether that is a script's {@code Uint8Array}. */
  void call(Frame in, Frame.Builder answer) {
    caller.requireMayCall();
    ObjectRef<?> callee = object(in.text(), in.text());
    Duration timeout = Duration.ofMillis(in.number());
    boolean isIndependent = in.flag();
    ObjectCall call =
        Invocations.callOf(caller.state(), callee, invocationIn(in), timeout, isIndependent);
    Invocations invocations = caller.type().invocations();
    boolean fits = fitsOwnBundle(in);
    if (in.hasMore()) {
      call = call.named(in.text());
    }
    ByteString json = invocations.resultOf(caller.state(), callee, call, fits);
    answer.addNullable(invocations.decode(caller.state(), json, Json.class, call));
    answer.add(BytesJson.isBytes(json) && caller.type().isScript(callee.type()));
  }

  /** The worker's verdict on the arguments. Stored bundles of 0.3.0 give none. */
  private static boolean fitsOwnBundle(Frame in) {
    return in.hasMore() && in.flag();
  }

  private static ObjectContext.Invocation invocationIn(Frame in) {
    return new ObjectContext.Invocation(in.text(), argumentsIn(in), Json.class);
  }

  private static Map<String, Json> argumentsIn(Frame in) {
    Map<String, Json> arguments = new HashMap<>();
    for (int fields = in.count(); fields > 0; fields -= 2) {
      arguments.put(in.text(), in.json());
    }
    return arguments;
  }
}
