package io.tenure.app;

import io.tenure.api.DurableObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The object types that a host serves. Loading runs none of their code. Any thread may use it. */
public final class Application {
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("(?<=[\\p{Ll}\\d])(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})");

  private final Map<String, UserType> types = new HashMap<>();

  private Application(List<Class<?>> classes) {
    for (Class<?> type : classes) {
      String name = typeName(type);
      UserType other = types.put(name, inspect(name, type));
      if (other != null) {
        throw new ApplicationException(
            "%s and %s would both be the type '%s'; rename one"
                .formatted(other.className(), type.getName(), name));
      }
    }
  }

  /**
   * Finds the public, concrete subclasses of {@link DurableObject}. The jars share a class loader,
   * so some may be libraries of the others. No jars give no types.
   *
   * @throws ApplicationException if they cannot be served
   */
  public static Application load(List<Path> jars) {
    var loader = new JarLoader(jars);
    var classes = new ArrayList<Class<?>>();
    for (String name : JarScan.objectClasses(jars)) {
      try {
        classes.add(Class.forName(name, /* initialize= */ false, loader));
      } catch (ClassNotFoundException | LinkageError | SecurityException e) {
        throw new ApplicationException("cannot load " + name + ": " + e, e);
      }
    }
    if (classes.isEmpty() && !jars.isEmpty()) {
      throw new ApplicationException("no public class in " + jars + " extends DurableObject");
    }
    Codec.warmUp();
    return new Application(classes);
  }

  /** Serves classes that are loaded already, and whose loops therefore cannot be stopped. */
  public static Application of(Class<?>... classes) {
    return new Application(List.of(classes));
  }

  public Optional<ObjectType> type(String name) {
    return Optional.ofNullable(types.get(name));
  }

  public Set<String> typeNames() {
    return Collections.unmodifiableSet(new TreeSet<>(types.keySet()));
  }

  /** ChatRoom is chat-room, and HTTPCache is http-cache. */
  private static String typeName(Class<?> type) {
    return WORD_BOUNDARY.matcher(type.getSimpleName()).replaceAll("-").toLowerCase(Locale.ROOT);
  }

  private static UserType inspect(String name, Class<?> type) {
    if (!DurableObject.class.isAssignableFrom(type)) {
      throw new ApplicationException(type.getName() + " does not extend DurableObject");
    }
    try {
      return new UserType(name, type);
    } catch (LinkageError | TypeNotPresentException e) {
      throw new ApplicationException("cannot load " + type.getName() + ": " + e, e);
    }
  }
}
