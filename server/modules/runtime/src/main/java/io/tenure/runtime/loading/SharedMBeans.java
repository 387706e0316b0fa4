package io.tenure.runtime.loading;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.MBeanServer;
import javax.management.ObjectInstance;
import javax.management.ObjectName;

/**
 * Lets several versions of an application share the JDK's one MBean server. A version that begins
 * to use it displaces the MBeans of older ones. They come back once no newer version is left.
 *
 * <p>This takes no lock, because the server runs the user's code as it adds or removes an MBean.
 */
public final class SharedMBeans {
  private record Claim(JarLoader loader, ObjectName name) {}

  private static final MBeanServer PLATFORM = ManagementFactory.getPlatformMBeanServer();

  private static final Set<JarLoader> users = ConcurrentHashMap.newKeySet();

  /** The server never gives an MBean back, so each is kept here too. */
  private static final Map<Claim, Object> beans = new ConcurrentHashMap<>();

  private static final Map<ObjectName, ClassLoader> owners = new ConcurrentHashMap<>();
  private static final Set<Claim> displaced = ConcurrentHashMap.newKeySet();

  private SharedMBeans() {}

  public static ObjectInstance register(
      JarLoader loader, MBeanServer server, Object bean, ObjectName name) throws JMException {
    ObjectInstance registered = server.registerMBean(bean, name);
    if (PLATFORM.equals(server) && users.contains(loader)) {
      beans.put(new Claim(loader, registered.getObjectName()), bean);
      owners.put(registered.getObjectName(), loader);
    }
    return registered;
  }

  public static void unregister(JarLoader loader, MBeanServer server, ObjectName name)
      throws JMException {
    if (!PLATFORM.equals(server)) {
      server.unregisterMBean(name);
      return;
    }
    var claim = new Claim(loader, name);
    if (!displaced.remove(claim)) {
      server.unregisterMBean(name);
      owners.remove(name);
    }
    beans.remove(claim);
  }

  static void makeRoomFor(JarLoader loader) {
    users.add(loader);
    displaced.addAll(unregisterAll(loader::isNewerThan));
  }

  static void removeAllOf(JarLoader loader) {
    users.remove(loader);
    var _ = unregisterAll(loader::equals);
    displaced.removeIf(it -> it.loader.equals(loader));
    beans.keySet().removeIf(it -> it.loader.equals(loader));
    owners.values().removeIf(loader::equals);
    displaced.stream()
        .filter(claim -> users.stream().noneMatch(it -> it.isNewerThan(claim.loader)))
        .forEach(SharedMBeans::bringBack);
  }

  private static void bringBack(Claim claim) {
    try {
      if (displaced.remove(claim)) {
        var _ = register(claim.loader, PLATFORM, beans.get(claim), claim.name);
      }
    } catch (JMException | JMRuntimeException _) {
      // Its code has registered another meanwhile, or it refuses to come back.
    }
  }

  /** Returns those that can be brought back. One that was registered by reflection cannot. */
  private static List<Claim> unregisterAll(Predicate<ClassLoader> isOutdated) {
    List<Claim> removed = new ArrayList<>();
    for (ObjectName name : PLATFORM.queryNames(null, null)) {
      try {
        ClassLoader owner = owners.getOrDefault(name, PLATFORM.getClassLoaderFor(name));
        if (owner instanceof JarLoader loader && isOutdated.test(loader)) {
          PLATFORM.unregisterMBean(name);
          owners.remove(name, loader);
          Optional.of(new Claim(loader, name)).filter(beans::containsKey).ifPresent(removed::add);
        }
      } catch (JMException _) {
        // Another thread has removed it, or it refuses to go.
      }
    }
    return removed;
  }
}
