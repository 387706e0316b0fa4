package io.tenure.runtime.script;

import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ObjectRef;
import io.tenure.api.spi.ObjectContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Makes a script's calls and sends its messages, just as a Java object does by a method's name. */
final class ScriptCalls extends DurableObject {
  private ScriptCalls() {}

  static ScriptCalls of(ObjectContext object) {
    return ScopedValue.where(ObjectContext.OFFERED, () -> object).call(ScriptCalls::new);
  }

  void send(Frame in) {
    object(in.text(), in.text()).send(in.text(), argumentsIn(in));
  }

  Json call(Frame in) {
    ObjectRef<?> callee = object(in.text(), in.text()).within(Duration.ofMillis(in.number()));
    return (in.flag() ? callee.independently() : callee).call(in.text(), argumentsIn(in));
  }

  private static Map<String, Json> argumentsIn(Frame in) {
    Map<String, Json> arguments = new HashMap<>();
    for (int fields = in.count(); fields > 0; fields -= 2) {
      arguments.put(in.text(), in.json());
    }
    return arguments;
  }
}
