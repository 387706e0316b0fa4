package io.tenure.runtime.loading;

import io.tenure.runtime.sandbox.StopCheck;
import java.io.IOException;
import java.sql.Driver;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one loader's classes put into the lists that the JDK keeps for the whole process.
 *
 * <p>Libraries assume that they are loaded once in a process, but a host loads them again at every
 * reload. Left alone, the new classes would find no JDBC driver, since the JDK looks for drivers
 * only once, and would find the names of their security providers and MBeans taken by the old
 * classes. The lists would also keep the old classes, and all their static fields, in memory.
 *
 * <p>So woven code calls {@link #prepare} before it uses such a list, and a retired loader's
 * entries are removed. Nothing happens for an application that uses none of the lists.
 */
public final class Registrations {
  /** The JDK's lists. */
  public enum Registry {
    JDBC_DRIVERS,
    SECURITY_PROVIDERS,
    MBEANS,
    SHUTDOWN_HOOKS
  }

  private static final Logger log = LoggerFactory.getLogger(Registrations.class);

  /** Longer than any turn, so that one which runs during a reload keeps its drivers. */
  private static final Duration RELEASE_DELAY = Duration.ofSeconds(25);

  /** A service loader does not promise to get past an error, so the attempts are bounded. */
  private static final int MAX_DRIVERS = 256;

  private final JarLoader loader;
  private final Set<Registry> prepared = ConcurrentHashMap.newKeySet();

  /** The JDK holds a hook for as long as it is registered, so weak references are enough. */
  private final Set<Thread> hooks =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private volatile boolean hasLoadedDrivers;

  Registrations(JarLoader loader) {
    this.loader = loader;
  }

  /** Removes older loaders' MBeans, which would be in the way, and notes that the list is used. */
  public void prepare(Registry registry) {
    if (prepared.contains(registry)) {
      return;
    }
    if (registry == Registry.MBEANS) {
      SharedMBeans.makeRoomFor(loader);
    }
    if (prepared.add(registry) && loader.isRetired()) {
      releaseSoon();
    }
  }

  public void noteShutdownHook(Thread hook) {
    hooks.add(hook);
    prepare(Registry.SHUTDOWN_HOOKS);
  }

  /** The work gets a thread of its own, since drivers and MBeans are told of their removal. */
  void releaseSoon() {
    if (!prepared.isEmpty()) {
      CompletableFuture.delayedExecutor(RELEASE_DELAY.toSeconds(), TimeUnit.SECONDS)
          .execute(() -> Thread.ofPlatform().name("release-code").daemon().start(this::release));
    }
  }

  void release() {
    for (Registry registry : List.copyOf(prepared)) {
      try {
        switch (registry) {
          case JDBC_DRIVERS -> loader.copyOf(DriverRemoval.class).run();
          case SECURITY_PROVIDERS -> SharedProviders.removeAllOf(loader);
          case MBEANS -> SharedMBeans.removeAllOf(loader);
          case SHUTDOWN_HOOKS -> hooks.forEach(Runtime.getRuntime()::removeShutdownHook);
        }
      } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError e) {
        log.warn("The {} of replaced code may stay in memory: {}", registry, e.toString());
      }
    }
  }

  /**
   * Initialises the drivers that the jars list, whereupon they register themselves. This takes no
   * lock, because it runs the user's code. Threads that arrive together each do the work.
   */
  public void loadDrivers() {
    if (hasLoadedDrivers) {
      return;
    }
    Iterator<Driver> drivers = ServiceLoader.load(Driver.class, loader).iterator();
    for (int i = 0; i < MAX_DRIVERS; i++) {
      try {
        if (!drivers.hasNext()) {
          break;
        }
        drivers.next();
      } catch (ServiceConfigurationError | LinkageError e) {
        // A turn that was stopped just now must leave the work to the next one.
        StopCheck.checkLoop();
        loader.noteIfClassIsBroken(e);
        log.warn("A JDBC driver of the application cannot be loaded", e);
      }
    }
    hasLoadedDrivers = true;
  }
}
