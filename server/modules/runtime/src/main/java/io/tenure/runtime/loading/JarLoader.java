package io.tenure.runtime.loading;

import io.tenure.api.spi.ConstantOwners;
import io.tenure.runtime.sandbox.BareInstances;
import io.tenure.runtime.sandbox.ContextLoaders;
import io.tenure.runtime.sandbox.ProcessWideCalls;
import io.tenure.runtime.sandbox.StopCheck;
import io.tenure.runtime.sandbox.Weaver;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Path;
import java.security.SecureClassLoader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;

/**
 * Loads the user's classes through the {@link Weaver}. They see the JDK, the API and Jackson, but
 * nothing else of the server, so they may bring any version of any other library. They do not see
 * the JDK's ways to raw memory and signals, where one mistake would end host after host.
 */
public final class JarLoader extends SecureClassLoader implements ConstantOwners.Source {
  public static final String NAME = "objects";

  private static final List<String> SHARED_PACKAGES =
      List.of("io.tenure.api.", "tools.jackson.", "com.fasterxml.jackson.annotation.");

  private static final List<String> HIDDEN_PREFIXES =
      List.of("sun.misc.Unsafe", "sun.misc.Signal", "java.lang.foreign.");

  private static final List<Class<?>> CALLED_BY_WOVEN_CODE =
      List.of(StopCheck.class, ProcessWideCalls.class, ContextLoaders.class, BareInstances.class);

  static {
    // A turn that is stopped or slowed while it loads a class must not hold up all other loading.
    registerAsParallelCapable();
    // The JDK starts its one thread for timeouts at their first use. If that were in object code,
    // the
    // thread would inherit that code's loader, and be stopped with it. See OwnThreads.
    CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS).execute(() -> {});
  }

  private static final AtomicLong LOADERS_MADE = new AtomicLong();

  private final long number = LOADERS_MADE.incrementAndGet();
  private final Registrations registrations = new Registrations(this);

  /** Keeps the jars open, so that a reload gets the same code though the files were replaced. */
  private final ClassPath jars;

  private final List<Path> paths;

  /** Null until somebody asks. */
  private volatile Map<String, List<String>> subclasses;

  private volatile boolean retired;
  private volatile boolean damaged;
  private volatile String brokenSharedClass;

  private JarLoader(ClassPath jars, List<Path> paths) {
    super(NAME, getPlatformClassLoader());
    this.jars = jars;
    this.paths = paths;
  }

  public static JarLoader of(List<Path> jars) {
    return new JarLoader(ClassPath.open(jars), List.copyOf(jars));
  }

  public JarLoader afresh() {
    return new JarLoader(jars, paths);
  }

  /** The first use reads all the jars. A class that cannot be loaded is left out. */
  public List<Class<?>> subclassesOf(Class<?> type) {
    Map<String, List<String>> known =
        subclasses != null ? subclasses : JarScan.subclasses(paths, jars);
    subclasses = known;
    List<Class<?>> found = new ArrayList<>();
    for (String name : known.getOrDefault(type.getName(), List.of())) {
      try {
        found.add(Class.forName(name, /* initialize= */ false, this));
      } catch (ClassNotFoundException | LinkageError _) {
        // It may need a library that the jars lack.
      }
    }
    return found;
  }

  /** Leaves out the libraries, which may be large. */
  @Override
  public void forEachClassFile(Consumer<byte[]> reader) throws IOException {
    for (Path path : paths) {
      OpenJar jar = jars.given(path);
      for (JarEntry entry : jar.entries().filter(it -> it.getName().endsWith(".class")).toList()) {
        try (InputStream in = jar.read(entry.getName())) {
          reader.accept(in.readAllBytes());
        }
      }
    }
  }

  @Override
  public Object origin() {
    return jars;
  }

  public void retire() {
    retired = true;
    registrations.releaseSoon();
  }

  public Registrations registrations() {
    return registrations;
  }

  boolean isNewerThan(ClassLoader other) {
    return other instanceof JarLoader earlier && earlier.number < number;
  }

  /** An instance of a copy of the server's class, which the JDK takes for one of the user's. */
  Runnable copyOf(Class<? extends Runnable> type) throws IOException, ReflectiveOperationException {
    try (InputStream in = type.getResourceAsStream(type.getSimpleName() + ".class")) {
      byte[] bytes = in.readAllBytes();
      Class<?> copy = defineClass(type.getName(), bytes, 0, bytes.length);
      return copy.asSubclass(Runnable.class).getConstructor().newInstance();
    }
  }

  public boolean isRetired() {
    return retired;
  }

  /** A turn on this thread will not clean up after itself, so static fields may be unsound. */
  public static void noteDamageBy(Thread thread) {
    if (thread.getContextClassLoader() instanceof JarLoader loader) {
      loader.damaged = true;
    }
  }

  /** Returns whether a turn or an effect failed only because of {@link BrokenClasses}. */
  public boolean noteIfClassIsBroken(Throwable thrown) {
    List<String> names = BrokenClasses.namesIn(thrown);
    for (String name : names) {
      Class<?> type = findLoadedClass(name);
      if (type != null && equals(type.getClassLoader())) {
        damaged = true;
      } else {
        brokenSharedClass = name;
      }
    }
    return !names.isEmpty();
  }

  /** Whether its classes should be loaded afresh. */
  public boolean isDamaged() {
    return damaged;
  }

  /** One that is the JDK's or the server's, and so cannot be loaded afresh. */
  public Optional<String> brokenSharedClass() {
    return Optional.ofNullable(brokenSharedClass);
  }

  @Override
  protected URL findResource(String name) {
    return jars.having(name).findFirst().map(jar -> jar.urlOf(name)).orElse(null);
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(jars.having(name).map(jar -> jar.urlOf(name)).toList());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    for (Class<?> helper : CALLED_BY_WOVEN_CODE) {
      if (name.equals(helper.getName())) {
        return helper;
      }
    }
    if (HIDDEN_PREFIXES.stream().anyMatch(name::startsWith)) {
      throw new ClassNotFoundException(name + " is not for object code");
    }
    if (SHARED_PACKAGES.stream().anyMatch(name::startsWith)) {
      try {
        return JarLoader.class.getClassLoader().loadClass(name);
      } catch (ClassNotFoundException _) {
        // It may be one of Jackson's add-ons, which the user brings.
      }
    }
    return super.loadClass(name, resolve);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String entry = name.replace('.', '/') + ".class";
    OpenJar jar =
        jars.having(entry).findFirst().orElseThrow(() -> new ClassNotFoundException(name));
    try (InputStream in = jar.read(entry)) {
      byte[] woven = Weaver.weave(in.readAllBytes());
      describePackage(name.substring(0, Math.max(0, name.lastIndexOf('.'))), jar);
      return defineClass(name, woven, 0, woven.length, jar.source());
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    } catch (IllegalArgumentException e) {
      throw new LinkageError("cannot add stop checks to " + name + ": " + e.getMessage(), e);
    }
  }

  /** Libraries read their own version from their package, which has it from their manifest. */
  private void describePackage(String name, OpenJar jar) {
    if (name.isEmpty() || getDefinedPackage(name) != null) {
      return;
    }
    try {
      definePackage(
          name,
          jar.attribute(name, Attributes.Name.SPECIFICATION_TITLE),
          jar.attribute(name, Attributes.Name.SPECIFICATION_VERSION),
          jar.attribute(name, Attributes.Name.SPECIFICATION_VENDOR),
          jar.attribute(name, Attributes.Name.IMPLEMENTATION_TITLE),
          jar.attribute(name, Attributes.Name.IMPLEMENTATION_VERSION),
          jar.attribute(name, Attributes.Name.IMPLEMENTATION_VENDOR),
          /* sealBase= */ null);
    } catch (IllegalArgumentException _) {
      // Another thread has just defined it.
    }
  }
}
