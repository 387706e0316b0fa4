package io.tenure.node;

/**
 * Makes a node ignore SIGHUP. Tools send it to ask for a reload, and the JVM would stop instead. A
 * node needs no such request, since it takes up changed certificates and tokens by itself.
 */
final class HangUp {
  private HangUp() {}

  /** By reflection, because javac's warning about {@code sun.misc.Signal} cannot be suppressed. */
  static void ignore() {
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      Object hangUp = signal.getConstructor(String.class).newInstance("HUP");
      signal
          .getMethod("handle", signal, handler)
          .invoke(null, hangUp, handler.getField("SIG_IGN").get(null));
    } catch (ReflectiveOperationException e) {
      System.err.println(
          "tenure node: SIGHUP will stop this node, since it cannot be ignored: " + e);
    }
  }
}
