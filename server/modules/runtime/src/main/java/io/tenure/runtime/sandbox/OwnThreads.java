package io.tenure.runtime.sandbox;

import io.tenure.runtime.loading.JarLoader;
import io.tenure.runtime.scheduling.TurnThread;
import java.lang.ref.Cleaner;
import java.util.Arrays;

/**
 * Threads that object code has started. They inherit its class loader from the turn, and are known
 * by that.
 */
public final class OwnThreads {
  private OwnThreads() {}

  /** Whether this is the object code's failure, and so says nothing about the node. */
  public static boolean areToBlame(Thread thread, Throwable uncaught) {
    if (thread instanceof TurnThread) {
      return false;
    }
    // The JDK's common pool runs its tasks on threads that belong to nobody.
    return thread.getContextClassLoader() instanceof JarLoader
        || Arrays.stream(uncaught.getStackTrace())
            .anyMatch(frame -> JarLoader.NAME.equals(frame.getClassLoaderName()));
  }

  /** Each fails at its next stop check. Those go on for as long as any such code is loaded. */
  public static void stopAllOf(JarLoader loader) {
    loader.retire();
    StopCheck.addStopping(1);
    Cleaner.create().register(loader, () -> StopCheck.addStopping(-1));
    Thread.getAllStackTraces().keySet().stream()
        .filter(OwnThreads::mustStop)
        .forEach(Thread::interrupt);
  }

  static boolean mustStop(Thread thread) {
    return !(thread instanceof TurnThread)
        && thread.getContextClassLoader() instanceof JarLoader loader
        && loader.isRetired();
  }
}
