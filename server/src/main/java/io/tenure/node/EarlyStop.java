package io.tenure.node;

/**
 * Makes a node that gets SIGTERM or SIGINT while it is still starting exit at once, and with 0. It
 * has nothing to hand over yet.
 */
final class EarlyStop {
  private static final Thread HOOK = new Thread(() -> Runtime.getRuntime().halt(0), "stop");

  private EarlyStop() {}

  static void enable() {
    Runtime.getRuntime().addShutdownHook(HOOK);
  }

  /** This must come before any exit that is a failure. */
  static void disable() {
    try {
      Runtime.getRuntime().removeShutdownHook(HOOK);
    } catch (IllegalStateException _) {
      // A signal has come, and the process is ending.
    }
  }
}
