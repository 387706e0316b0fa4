package io.tenure.runtime;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.Effect;
import io.tenure.api.Json;
import io.tenure.runtime.loading.JarLoader;
import io.tenure.runtime.sandbox.OwnThreads;
import io.tenure.runtime.shapes.DeclaredMigration;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.TypeShapes;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds what the Java types of some jars store and send. That runs constructors and static
 * initializers, so it is done in classes of their own, which are thrown away.
 */
final class JavaPlaces {
  record Found(
      List<Place> places,
      List<DeclaredMigration> migrations,
      Predicate<String> sends,
      List<String> typesWithComputedFields) {}

  private static final Duration TIME_LIMIT = Duration.ofSeconds(30);

  private static final Set<Class<?>> FIELD_CLASSES =
      Set.of(Cell.class, DurableMap.class, DurableLog.class);

  private final JarLoader loader;
  private final DeclaredTypes types;
  private final List<Place> places = new ArrayList<>();
  private final List<DeclaredMigration> migrations = new ArrayList<>();
  private final List<String> typesWithComputedFields = new ArrayList<>();

  private final SentNames sends = new SentNames();
  private final AttachmentReads attachments = new AttachmentReads();
  private final Set<String> records = new TreeSet<>();

  private JavaPlaces(JarLoader loader) {
    this.loader = loader;
    this.types = new DeclaredTypes(loader);
  }

  /**
   * Takes a loader that has not been used yet.
   *
   * @param typesIn gives the types that a loader has, by their names
   * @throws ApplicationException if a cell or a declared default could never work
   */
  static Found of(JarLoader loader, Function<JarLoader, SortedMap<String, UserType>> typesIn) {
    var task = new FutureTask<>(() -> new JavaPlaces(loader).find(typesIn.apply(loader)));
    Thread thread = Thread.ofPlatform().name("shapes").daemon().unstarted(task);
    thread.setContextClassLoader(loader);
    thread.start();
    try {
      Found found = task.get(TIME_LIMIT.toSeconds(), TimeUnit.SECONDS);
      thread.join();
      return found;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof ApplicationException refusal
          ? refusal
          : new ApplicationException("cannot tell what the code stores: " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new ApplicationException(
          "cannot tell what the code stores, since its constructors took over %d s"
              .formatted(TIME_LIMIT.toSeconds()),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ApplicationException("interrupted while finding what the code stores", e);
    } finally {
      discard(loader);
    }
  }

  /** Stopping threads slows all object code down for a while, so it is done only if need be. */
  private static void discard(JarLoader loader) {
    if (Thread.getAllStackTraces().keySet().stream()
        .anyMatch(each -> loader.equals(each.getContextClassLoader()))) {
      OwnThreads.stopAllOf(loader);
    } else {
      loader.retire();
    }
    Application.forgetOldClasses();
  }

  private Found find(SortedMap<String, UserType> byName) throws IOException {
    loader.forEachClassFile(this::scan);
    try {
      byName.forEach(this::addType);
      records.forEach(this::addIfEffect);
    } catch (UnfitValue e) {
      throw new ApplicationException(e.getMessage(), e);
    }
    return new Found(
        List.copyOf(places), List.copyOf(migrations), sends, List.copyOf(typesWithComputedFields));
  }

  private void scan(byte[] classFile) {
    try {
      ClassModel model = ClassFile.of().parse(classFile);
      sends.add(model);
      attachments.add(model);
      if (model.superclass().filter(it -> it.name().equalsString("java/lang/Record")).isPresent()
          && !model.interfaces().isEmpty()) {
        records.add(model.thisClass().asInternalName().replace('/', '.'));
      }
    } catch (IllegalArgumentException _) {
      // A class for a later JVM cannot be loaded here, and so does nothing.
    }
  }

  private void addType(String name, UserType type) {
    FieldSurvey survey = surveyOf(name, type);
    if (survey.refusedCell().isPresent()) {
      throw new ApplicationException(type.className() + ": " + survey.refusedCell().get());
    }
    places.addAll(survey.fields.places(name));
    if (survey.hasComputedFields()) {
      typesWithComputedFields.add(name);
    }
    if (survey.failure().isPresent()) {
      addDeclaredFields(name, type.javaClass());
    }
    migrations.addAll(survey.migrations(name));
    for (Class<?> read : attachments.of(type.javaClass())) {
      if (read != Json.class) {
        List<Shape> shape = new ValueCodec(types, read).shapes();
        add(name, Place.Kind.MESSAGE, Place.ATTACHMENTS, /* isWritten= */ true, shape);
      }
    }
    for (String method : new TreeSet<>(type.methods())) {
      if (!type.readOnlyMethods().contains(method)) {
        List<Shape> shape = TypeShapes.ofArguments(types, type.method(method).parameters());
        add(name, Place.Kind.MESSAGE, method, sends.test(method), shape);
      }
    }
  }

  private static FieldSurvey surveyOf(String name, UserType type) {
    FieldSurvey first = null;
    for (String sample : SampleNames.ALL) {
      var survey = new FieldSurvey(type, name + "/" + sample);
      if (survey.failure().isEmpty() || survey.refusedCell().isPresent()) {
        return survey;
      }
      first = first == null ? survey : first;
    }
    return first;
  }

  /** Without the constructor, only the class's own fields show what it stores. */
  private void addDeclaredFields(String name, Class<?> type) {
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      for (Field field : each.getDeclaredFields()) {
        if (FIELD_CLASSES.contains(field.getType())
            && field.getGenericType() instanceof ParameterizedType generic) {
          List<Shape> shape = new ValueCodec(types, generic.getActualTypeArguments()[0]).shapes();
          add(name, Place.Kind.PACKAGE, field.getName(), /* isWritten= */ true, shape);
        }
      }
    }
  }

  private void addIfEffect(String className) {
    try {
      Class<?> type = Class.forName(className, /* initialize= */ false, loader);
      if (Effect.class.isAssignableFrom(type)) {
        add(
            "",
            Place.Kind.EFFECT,
            className,
            /* isWritten= */ true,
            new ValueCodec(types, type).shapes());
      }
    } catch (ClassNotFoundException | NoClassDefFoundError _) {
      // It may need a library that the jars lack, and is then never used.
    }
  }

  private void add(
      String type, Place.Kind kind, String name, boolean isWritten, List<Shape> shape) {
    int version = ValueCodec.FIRST_VERSION;
    places.add(
        new Place(
            Place.Language.JAVA,
            type,
            kind,
            name,
            isWritten ? version : 0,
            Map.of(version, shape)));
  }
}
