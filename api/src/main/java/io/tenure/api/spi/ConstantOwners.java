package io.tenure.api.spi;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.reflect.AccessFlag;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds the classes that declare a constant of a given type, wherever they are in the user's code.
 * Nothing in an instance says that a static field holds it, so this reads the class files, once.
 */
public final class ConstantOwners {
  /** A class loader that can list the application's own class files. */
  public interface Source {
    void forEachClassFile(Consumer<byte[]> reader) throws IOException;

    /** Sources that give the same one here have the same class files. */
    default Object origin() {
      return this;
    }
  }

  /** For each origin or code source, the names of the owners, by the descriptor of the type. */
  private static final Map<Object, Map<String, Set<String>>> INDEXES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private ConstantOwners() {}

  /**
   * Reads the class files now, since a large jar would use up the time of the turn that first needs
   * them. Returns false if they had been read already.
   */
  public static boolean readAhead(Source source) {
    boolean isNew = !INDEXES.containsKey(source.origin());
    var _ = indexOf(source.origin(), source);
    return isNew;
  }

  /**
   * The classes beside {@code type} that have a static final field of one of the declared types.
   * None of them is initialised by this.
   */
  static Stream<Class<?>> of(Class<?> type, Set<Class<?>> declaredTypes) {
    Map<String, Set<String>> index = indexFor(type);
    return declaredTypes.stream()
        .flatMap(declared -> index.getOrDefault(declared.descriptorString(), Set.of()).stream())
        .flatMap(name -> load(name, type.getClassLoader()));
  }

  /** In a test, the user's classes come from a plain class path, and their own entry is read. */
  private static Map<String, Set<String>> indexFor(Class<?> type) {
    if (type.getClassLoader() instanceof Source source) {
      return indexOf(source.origin(), source);
    }
    CodeSource entry = type.getProtectionDomain().getCodeSource();
    return entry == null || entry.getLocation() == null
        ? Map.of()
        : indexOf(entry, reader -> read(Path.of(URI.create("" + entry.getLocation())), reader));
  }

  private static Map<String, Set<String>> indexOf(Object key, Source source) {
    Map<String, Set<String>> known = INDEXES.get(key);
    if (known != null) {
      return known;
    }
    Map<String, Set<String>> index = new HashMap<>();
    try {
      source.forEachClassFile(bytes -> add(bytes, index));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    INDEXES.put(key, index);
    return index;
  }

  private static void add(byte[] classFile, Map<String, Set<String>> index) {
    try {
      ClassModel owner = ClassFile.of().parse(classFile);
      for (FieldModel field : owner.fields()) {
        if (field.flags().has(AccessFlag.STATIC) && field.flags().has(AccessFlag.FINAL)) {
          index
              .computeIfAbsent(field.fieldType().stringValue(), _ -> new TreeSet<>())
              .add(owner.thisClass().asInternalName().replace('/', '.'));
        }
      }
    } catch (IllegalArgumentException _) {
      // A class for a later JVM cannot be loaded here, and so holds nothing.
    }
  }

  private static void read(Path entry, Consumer<byte[]> reader) throws IOException {
    if (!Files.isDirectory(entry)) {
      try (FileSystem jar = FileSystems.newFileSystem(entry)) {
        read(jar.getPath("/"), reader);
      }
      return;
    }
    try (Stream<Path> files = Files.walk(entry)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        reader.accept(Files.readAllBytes(file));
      }
    }
  }

  private static Stream<Class<?>> load(String name, ClassLoader loader) {
    try {
      return Stream.of(Class.forName(name, /* initialize= */ false, loader));
    } catch (ClassNotFoundException | LinkageError _) {
      // It may need a library that the application lacks.
      return Stream.empty();
    }
  }
}
