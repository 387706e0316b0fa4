package io.tenure.runtime;

import io.tenure.api.DurableObject;
import io.tenure.api.TypeName;
import io.tenure.api.spi.ConstantOwners;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.loading.BrokenClasses;
import io.tenure.runtime.loading.JarDigest;
import io.tenure.runtime.loading.JarLoader;
import io.tenure.runtime.loading.JarScan;
import io.tenure.runtime.sandbox.OwnThreads;
import io.tenure.runtime.shapes.DeclaredMigration;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The object types that a host serves. Loading runs none of their Java code. Any thread may use it.
 */
public final class Application {
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("(?<=[\\p{Ll}\\d])(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})");

  private static final Pattern TYPE_NAME = Pattern.compile("[\\p{L}\\p{N}_$-]{1,128}");

  /** A little longer than an effect may run. */
  private static final Duration SPARING_TIME = Duration.ofMinutes(31);

  private final Map<String, ReloadableType> types = new HashMap<>();

  private final List<ScriptCode> scripts;
  private final Map<String, ObjectType> scriptTypes = new HashMap<>();

  private final Environment environment;

  /** Null if the classes did not come from jars. */
  private JarLoader loader;

  /** Loaders that have been replaced, and whose threads have not been stopped yet. */
  private final List<JarLoader> spared = new ArrayList<>();

  /** It is kept here, because it outlasts the loader that met it. */
  private Optional<String> brokenSharedClass = Optional.empty();

  /** Null until they are needed. */
  private List<Place> places;

  private List<DeclaredMigration> migrationsOfJars = List.of();

  /** Null until they are needed. To find those of a script takes a process of its own. */
  private List<DeclaredMigration> migrations;

  private List<String> typesWithComputedFields = List.of();

  private volatile String digest = "";

  private Application(
      List<Class<?>> classes, List<ScriptCode> scripts, JarLoader loader, Environment environment) {
    this.scripts = scripts;
    this.loader = loader;
    this.environment = environment;
    Map<String, Class<?>> byName = new HashMap<>();
    classes.forEach(type -> byName.put(typeName(type), type));
    for (Class<?> type : classes) {
      String name = typeName(type);
      ReloadableType other = types.put(name, new ReloadableType(inspect(name, type, byName)));
      if (other != null) {
        throw new ApplicationException(
            "%s and %s would both be the type '%s'; rename one"
                .formatted(other.className(), type.getName(), name));
      }
    }
    scripts.forEach(script -> script.types().forEach(this::addScriptType));
    scripts.forEach(script -> script.setSiblings(byName, scriptTypes));
  }

  private void addScriptType(String name, ObjectType type) {
    if (types.containsKey(name) || scriptTypes.put(name, type) != null) {
      throw new ApplicationException(
          "a TypeScript class and another class would both be the type '%s'; rename one"
              .formatted(name));
    }
  }

  private void startScripts() {
    try {
      scripts.forEach(ScriptCode::start);
    } catch (ApplicationException e) {
      retireScripts();
      throw e;
    }
  }

  /**
   * Finds the public, concrete subclasses of {@link DurableObject}. The jars share a class loader,
   * so some may be libraries of the others. Some may be {@link ScriptCode}s instead. No jars give
   * no types.
   *
   * @throws ApplicationException if they cannot be served
   */
  public static Application load(List<Path> jars, Environment environment) {
    var loader = JarLoader.of(jars);
    var classes = new ArrayList<Class<?>>();
    for (String name : JarScan.objectClasses(jars)) {
      classes.add(classNamed(name, loader));
    }
    List<ScriptCode> scripts =
        jars.stream().flatMap(jar -> scriptIn(jar, environment).stream()).toList();
    if (classes.isEmpty() && scripts.isEmpty() && !jars.isEmpty()) {
      throw new ApplicationException("no public class in " + jars + " extends DurableObject");
    }
    var _ = ConstantOwners.readAhead(loader);
    JsonEncoder.warmUp();
    ValueCodec.warmUp();
    BrokenClasses.initialiseJdk();
    BrokenClasses.initialiseAllBeside(DurableObject.class);
    BrokenClasses.initialiseAllBeside(Limits.class); // It is in the jar of the values.
    BrokenClasses.initialiseAllBeside(Application.class);
    var application = new Application(classes, scripts, loader, environment);
    application.digest = JarDigest.of(jars);
    application.startScripts();
    return application;
  }

  public static Application load(List<Path> jars) {
    return load(jars, Environment.EMPTY);
  }

  private static Optional<ScriptCode> scriptIn(Path file, Environment environment) {
    return ScriptCode.Opener.INSTALLED.flatMap(opener -> opener.open(file, environment));
  }

  /** Loads the same code for another environment, even if its files have changed meanwhile. */
  public synchronized Application copyFor(Environment other) {
    JarLoader fresh = loader.afresh();
    List<Class<?>> classes =
        types.values().stream().<Class<?>>map(type -> classNamed(type.className(), fresh)).toList();
    var copy =
        new Application(
            classes, scripts.stream().map(it -> it.copyFor(other)).toList(), fresh, other);
    copy.digest = digest;
    copy.startScripts();
    return copy;
  }

  /** Serves classes that are loaded already, and whose loops therefore cannot be stopped. */
  public static Application of(Environment environment, Class<?>... classes) {
    return new Application(List.of(classes), List.of(), null, environment);
  }

  public static Application of(Class<?>... classes) {
    return of(Environment.EMPTY, classes);
  }

  /** Differs between hosts whose jars differ. Empty if the classes did not come from jars. */
  public String digest() {
    return digest;
  }

  /** The configuration with which it was loaded. */
  public Map<String, String> config() {
    return environment.config();
  }

  /** The type as the present jars have it. It keeps to those jars when they are replaced. */
  public Optional<ObjectType> type(String name) {
    ObjectType type = types.get(name);
    return Optional.ofNullable(type != null ? type : scriptTypes.get(name));
  }

  public Set<String> typeNames() {
    var names = new TreeSet<>(types.keySet());
    names.addAll(scriptTypes.keySet());
    return Collections.unmodifiableSet(names);
  }

  /**
   * Where its objects leave values for later code to read. The first use runs their constructors.
   * Classes that did not come from jars are left out.
   *
   * @throws ApplicationException if a cell or a declared default could never work
   */
  public synchronized List<Place> places() {
    if (places == null) {
      List<Place> found = new ArrayList<>();
      Predicate<String> sentByJars = _ -> false;
      if (loader != null && !types.isEmpty()) {
        JavaPlaces.Found inJars = JavaPlaces.of(loader.afresh(), this::inspectAllIn);
        found.addAll(inJars.places());
        migrationsOfJars = inJars.migrations();
        sentByJars = inJars.sends();
        typesWithComputedFields = inJars.typesWithComputedFields();
      }
      new TreeMap<>(scriptTypes).values().forEach(type -> found.addAll(type.places()));
      SentNames.markReceivers(found, sentByJars, scripts);
      places = found.stream().distinct().toList();
    }
    return places;
  }

  /** Those whose constructors read a setting or the time before they declare some field. */
  public synchronized List<String> typesWithComputedFields() {
    var _ = places();
    return typesWithComputedFields;
  }

  /** The SQL migrations that its constructors declare. It throws as {@link #places} does. */
  public synchronized List<DeclaredMigration> migrations() {
    if (migrations == null) {
      var _ = places();
      List<DeclaredMigration> found = new ArrayList<>(migrationsOfJars);
      scripts.forEach(script -> found.addAll(script.migrations()));
      migrations = List.copyOf(found);
    }
    return migrations;
  }

  /**
   * The classes of other objects that its objects have referred to, so that a test can load them.
   */
  public List<Class<?>> referredClasses() {
    return types.values().stream()
        .flatMap(type -> type.present().invocations().referredClasses().stream())
        .toList();
  }

  List<ScriptCode> scripts() {
    return scripts;
  }

  /** The present classes, by their type names. */
  SortedMap<String, Class<?>> classes() {
    var classes = new TreeMap<String, Class<?>>();
    types.forEach((name, type) -> classes.put(name, type.present().javaClass()));
    return classes;
  }

  /**
   * Loads the same jars afresh, and stops the threads that the old classes started. Once their
   * instances are dropped too, whatever they piled up in static fields is garbage. Turns that are
   * running finish undisturbed.
   */
  public synchronized void reload() {
    loadAfresh();
    stopOldest(spared.size());
  }

  /** As {@link #reload}, but the old threads go on until every running effect must have ended. */
  public synchronized void reloadSparingEffects() {
    var old = new WeakReference<>(loader);
    loadAfresh();
    CompletableFuture.delayedExecutor(SPARING_TIME.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> stopUpTo(old.get()));
  }

  /** Whether a turn may have left the static state of the jars' classes unsound. */
  public synchronized boolean isDamaged() {
    return loader != null && loader.isDamaged();
  }

  /** A class that a turn has left unusable, and that no reload would mend. */
  public synchronized Optional<String> brokenSharedClass() {
    if (brokenSharedClass.isEmpty() && loader != null) {
      brokenSharedClass = loader.brokenSharedClass();
    }
    return brokenSharedClass;
  }

  private void loadAfresh() {
    spared.add(loader);
    loader = loader.afresh();
    inspectAllIn(loader).forEach((name, type) -> types.get(name).replaceWith(type));
  }

  private SortedMap<String, UserType> inspectAllIn(JarLoader jars) {
    Map<String, Class<?>> byName = new HashMap<>();
    types.forEach((name, type) -> byName.put(name, classNamed(type.className(), jars)));
    SortedMap<String, UserType> inspected = new TreeMap<>();
    byName.forEach((name, type) -> inspected.put(name, inspect(name, type, byName)));
    return inspected;
  }

  private synchronized void stopUpTo(JarLoader old) {
    stopOldest(spared.indexOf(old) + 1);
  }

  private void stopOldest(int loaders) {
    for (int i = 0; i < loaders; i++) {
      OwnThreads.stopAllOf(spared.removeFirst());
    }
  }

  /** Ends the Node processes of its scripts. They come back if those run again. */
  public void retireScripts() {
    scripts.forEach(ScriptCode::retire);
  }

  /** Stops the threads and processes of its code. Call it once it has been replaced. */
  public synchronized void retire() {
    retireScripts();
    spared.add(loader);
    stopOldest(spared.size());
  }

  /** To be called after a reload, and again after each later use of the old classes. */
  public static void forgetOldClasses() {
    JsonMapping.VALUES.clearCaches();
    JsonMapping.ARGUMENTS.clearCaches();
    JsonMapping.WRITTEN_ARGUMENTS.clearCaches();
    JsonMapping.SENT_ARGUMENTS.clearCaches();
    DeclaredTypes.forgetClasses();
  }

  private static Class<?> classNamed(String name, JarLoader loader) {
    try {
      return Class.forName(name, /* initialize= */ false, loader);
    } catch (ClassNotFoundException | LinkageError | SecurityException e) {
      throw new ApplicationException("cannot load " + name + ": " + e, e);
    }
  }

  /**
   * ChatRoom is chat-room, and HTTPCache is http-cache, unless a {@link TypeName} says otherwise.
   */
  public static String typeName(Class<?> type) {
    TypeName given = type.getAnnotation(TypeName.class);
    if (given != null && !TYPE_NAME.matcher(given.value()).matches()) {
      throw new ApplicationException(
          "the @TypeName of %s must be 1 to 128 letters, digits, '-', '_' and '$'"
              .formatted(type.getName()));
    } else if (given != null) {
      return given.value();
    }
    return WORD_BOUNDARY.matcher(type.getSimpleName()).replaceAll("-").toLowerCase(Locale.ROOT);
  }

  private UserType inspect(String name, Class<?> type, Map<String, Class<?>> siblings) {
    if (!DurableObject.class.isAssignableFrom(type)) {
      throw new ApplicationException(type.getName() + " does not extend DurableObject");
    }
    try {
      return new UserType(name, type, environment, siblings, scriptTypes);
    } catch (LinkageError | TypeNotPresentException e) {
      throw new ApplicationException("cannot load " + type.getName() + ": " + e, e);
    }
  }
}
