package io.tenure.runtime;

import io.tenure.api.ClientCall;
import io.tenure.payload.WebCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Which of a type's turns a client asks for, and what {@code onClientCall} is told of each. */
public final class ClientCalls {
  private final Map<String, ClientCall> byMethod = new HashMap<>();

  public ClientCalls(ObjectType type) {
    for (String method : type.methods()) {
      byMethod.put(method, new ClientCall(method, type.readOnlyMethods().contains(method)));
    }
    byMethod.put(WebCalls.READ, new ClientCall("onRequest", true));
    byMethod.put(WebCalls.WRITE, new ClientCall("onRequest", false));
    byMethod.put(ObjectType.CONNECT_HOOK, new ClientCall("onConnect", true));
    byMethod.put(ObjectType.RAW_CONNECT_HOOK, new ClientCall("onConnect", false));
    byMethod.put(ObjectType.EDIT_HOOK, new ClientCall("onEdit", false));
  }

  /**
   * The hooks that a type has although it need not override them, given the test for those that it
   * overrides. A socket must have a turn if it may be refused, and so must a raw one.
   */
  public static List<String> impliedHooks(Predicate<String> has) {
    if (has.test(ObjectType.TEXT_HOOK) || has.test(ObjectType.BYTES_HOOK)) {
      return List.of(ObjectType.CONNECT_HOOK, ObjectType.RAW_CONNECT_HOOK);
    }
    return has.test(ObjectType.CLIENT_CALL_HOOK) ? List.of(ObjectType.CONNECT_HOOK) : List.of();
  }

  /** Null unless a client has asked for this turn. */
  public ClientCall of(String method, Arguments arguments) {
    return arguments.callingObject().isEmpty() ? byMethod.get(method) : null;
  }
}
