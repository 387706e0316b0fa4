package io.tenure.runtime.loading;

import io.tenure.api.DurableObject;
import io.tenure.api.YjsRoom;
import io.tenure.runtime.ApplicationException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.reflect.AccessFlag;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;

/**
 * Finds object types by reading class files. Loading every class instead would fail on the first
 * library that has an optional dependency.
 */
public final class JarScan {
  private record Found(Path jar, String superclass, boolean publicAndConcrete) {}

  private interface Contents {
    InputStream open(ZipEntry entry) throws IOException;
  }

  private final Map<String, Found> classes = new HashMap<>();
  private final Map<String, Path> shadowed = new HashMap<>();

  private JarScan() {}

  /** The names of the public, concrete subclasses of DurableObject. */
  public static List<String> objectClasses(List<Path> jars) {
    var scan = new JarScan();
    jars.forEach(scan::read);
    List<String> names = scan.classes.keySet().stream().filter(scan::isType).sorted().toList();
    for (String name : names) {
      if (scan.shadowed.containsKey(name)) {
        throw new ApplicationException(
            "%s is in both %s and %s"
                .formatted(name, scan.classes.get(name).jar(), scan.shadowed.get(name)));
      }
    }
    return names;
  }

  /**
   * For each class, the names of those that extend it, directly or not. It reads the jars that are
   * open, since a deploy or a build may have removed their files.
   */
  static Map<String, List<String>> subclasses(List<Path> paths, ClassPath jars) {
    var scan = new JarScan();
    for (Path path : paths) {
      OpenJar jar = jars.given(path);
      try {
        scan.read(path, jar.entries().toList(), entry -> jar.read(entry.getName()));
      } catch (IOException e) {
        throw unreadable(path, e);
      }
    }
    Map<String, List<String>> subclasses = new HashMap<>();
    for (String name : scan.classes.keySet()) {
      for (String ancestor : scan.ancestorsOf(name)) {
        subclasses.computeIfAbsent(ancestor, _ -> new ArrayList<>()).add(name);
      }
    }
    return subclasses;
  }

  private void read(Path jar) {
    if (!Files.isRegularFile(jar)) {
      throw new ApplicationException("there is no jar at " + jar);
    }
    try (var zip = new ZipFile(jar.toFile())) {
      read(jar, zip.stream().toList(), zip::getInputStream);
    } catch (IOException e) {
      throw unreadable(jar, e);
    }
  }

  private static ApplicationException unreadable(Path jar, IOException cause) {
    return new ApplicationException(
        "cannot read " + jar + " as a jar: " + cause.getMessage(), cause);
  }

  private void read(Path jar, List<? extends ZipEntry> entries, Contents contents)
      throws IOException {
    for (ZipEntry entry : entries) {
      if (ClassPath.isLibrary(entry.getName())) {
        try (var library = new ZipInputStream(new BufferedInputStream(contents.open(entry)))) {
          readLibrary(jar.resolve(entry.getName()), library);
        }
      } else if (isClass(entry)) {
        try (InputStream in = contents.open(entry)) {
          add(jar, ClassFile.of().parse(in.readAllBytes()));
        } catch (IllegalArgumentException e) {
          throw new ApplicationException(
              "cannot read %s in %s: %s".formatted(entry.getName(), jar, e.getMessage()), e);
        }
      }
    }
  }

  private void readLibrary(Path name, ZipInputStream library) throws IOException {
    for (ZipEntry entry = library.getNextEntry(); entry != null; entry = library.getNextEntry()) {
      try {
        if (isClass(entry)) {
          add(name, ClassFile.of().parse(library.readAllBytes()));
        }
      } catch (IllegalArgumentException _) {
        // A library may hold classes for a later JVM, which it loads only there.
      }
    }
  }

  private static boolean isClass(ZipEntry entry) {
    return entry.getName().endsWith(".class") && !entry.getName().startsWith("META-INF/");
  }

  private void add(Path jar, ClassModel model) {
    String name = nameOf(model.thisClass());
    var found =
        new Found(
            jar,
            model.superclass().map(JarScan::nameOf).orElse(""),
            model.flags().has(AccessFlag.PUBLIC) && !model.flags().has(AccessFlag.ABSTRACT));
    if (classes.putIfAbsent(name, found) != null) {
      shadowed.put(name, jar);
    }
  }

  private boolean isType(String name) {
    return classes.get(name).publicAndConcrete()
        && !Collections.disjoint(
            ancestorsOf(name), Set.of(DurableObject.class.getName(), YjsRoom.class.getName()));
  }

  private Set<String> ancestorsOf(String name) {
    var seen = new HashSet<String>();
    Found found = classes.get(name);
    while (found != null && seen.add(found.superclass())) {
      found = classes.get(found.superclass());
    }
    return seen;
  }

  private static String nameOf(ClassEntry entry) {
    return entry.asInternalName().replace('/', '.');
  }
}
