package io.tenure.node;

import java.lang.reflect.Field;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@link Runtime#halt} for the node itself. The weaver stops object code from calling it, but
 * not by reflection or through a method handle, and a halt leaves no time for {@link LastWords}.
 * Every halt takes one lock of the JDK's. While a thread here holds that lock, such code only
 * blocks, like any other that waits for ever.
 */
final class Halting {
  // Leaves halts alone and starts no Witness. Off because a node has its process to itself. The
  // schedules turn it on, since they run many nodes in one JVM. See journal/holding-back.md.
  static final boolean IS_PROCESS_SHARED = Boolean.getBoolean("tenure.shared-process");

  private static final Semaphore PERMISSION = new Semaphore(0);

  private Halting() {}

  static void reserve() {
    if (IS_PROCESS_SHARED) {
      return;
    }
    try {
      Object lock = lockOfTheJdk();
      var held = new CompletableFuture<Void>();
      Thread.ofPlatform().name("halting").daemon().start(() -> hold(lock, held));
      held.join();
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(Halting.class)
          .warn("Object code can halt this JVM by reflection: {}", e.toString());
    }
  }

  private static void hold(Object lock, CompletableFuture<Void> held) {
    synchronized (lock) {
      held.complete(null);
      PERMISSION.acquireUninterruptibly();
    }
  }

  /** This must come before the node exits, since that ends in a halt too. */
  static void allow() {
    PERMISSION.release();
  }

  /** It allocates nothing. */
  static void halt(int status) {
    allow();
    Runtime.getRuntime().halt(status);
  }

  /** With Unsafe, because to open java.lang would open it to object code as well. */
  private static Object lockOfTheJdk() throws ReflectiveOperationException {
    Field lock = Class.forName("java.lang.Shutdown").getDeclaredField("haltLock");
    Class<?> type = Class.forName("sun.misc.Unsafe");
    Field instance = type.getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    Object unsafe = instance.get(null);
    Object base = type.getMethod("staticFieldBase", Field.class).invoke(unsafe, lock);
    Object offset = type.getMethod("staticFieldOffset", Field.class).invoke(unsafe, lock);
    return type.getMethod("getObject", Object.class, long.class).invoke(unsafe, base, offset);
  }
}
