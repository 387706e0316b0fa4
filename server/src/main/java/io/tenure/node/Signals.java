package io.tenure.node;

import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * What a node does on a signal. It uses reflection, because javac's warning about {@code
 * sun.misc.Signal} cannot be suppressed.
 */
final class Signals {
  private static final String HANDLER = "sun.misc.SignalHandler";

  private Signals() {}

  /**
   * Tools send SIGHUP to ask for a reload, and the JVM would stop instead. A node needs no such
   * request, since it takes up changed certificates and tokens by itself.
   */
  static void ignoreHangUp() {
    try {
      handle("HUP", Class.forName(HANDLER).getField("SIG_IGN").get(null));
    } catch (ReflectiveOperationException e) {
      System.err.println(
          "tenure node: SIGHUP will stop this node, since it cannot be ignored: " + e);
    }
  }

  /** Each SIGTERM and SIGINT runs {@code stop} on a new thread, in place of the JVM's shutdown. */
  static void onStop(Runnable stop) {
    try {
      var run =
          MethodHandles.publicLookup()
              .findVirtual(Runnable.class, "run", MethodType.methodType(void.class));
      Object handler =
          MethodHandleProxies.asInterfaceInstance(
              Class.forName(HANDLER),
              MethodHandles.dropArguments(run.bindTo(stop), 0, Object.class));
      handle("TERM", handler);
      handle("INT", handler);
    } catch (ReflectiveOperationException e) {
      System.err.println(
          "tenure node: shutdown hooks will run beside this node's last turns: " + e);
    }
  }

  private static void handle(String name, Object handler) throws ReflectiveOperationException {
    Class<?> signal = Class.forName("sun.misc.Signal");
    signal
        .getMethod("handle", signal, Class.forName(HANDLER))
        .invoke(null, signal.getConstructor(String.class).newInstance(name), handler);
  }
}
