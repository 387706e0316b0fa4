package io.tenure.schedules.patch;

import static java.lang.constant.ConstantDescs.CD_Object;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Ticker;
import io.tenure.schedules.jvm.Scheduler;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.net.URI;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A folder with the patched copies of classes, and the options that make a JVM use them. */
public final class PatchedClasses {
  private static final Pattern JDK_CLASSES =
      Pattern.compile(
          "java/util/concurrent/.*|java/lang/(Virtual)?Thread.*|java/util/ImmutableCollections.*"
              + "|.*Random.*");

  /** The address of a jar of the server or of its modules, or of their folder within a build. */
  private static final Pattern SERVER_CODE =
      Pattern.compile(
          "(?:jar:)?(file:.*(?:/tenure-server[^/]*[.]jar"
              + "|/server/(?:modules/[^/]*/)?target/classes))!?/io/tenure");

  /** One class of each other jar that holds code which reads a clock or is patched otherwise. */
  private static final List<Class<?>> LIBRARIES =
      List.of(Channel.class, ByteBuf.class, Ticker.class);

  /** The copies are run without verification, so their stack maps need no true class hierarchy. */
  private static final ClassFile CLASS_FILES =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              type -> ClassHierarchyInfo.ofClass(type.equals(CD_Object) ? null : CD_Object)));

  private final List<Patch> patches = new ArrayList<>(Patches.all());
  private final List<Patch> unused = new ArrayList<>();
  private final Path jdk;
  private final Path libraries;

  /** Writes the copies. It fails if a patch finds nothing to change, as after a renaming. */
  public PatchedClasses(Path folder, List<PlantedBug> bugs) throws IOException {
    bugs.forEach(bug -> patches.add(bug.patch()));
    unused.addAll(patches);
    jdk = folder.resolve("java.base");
    libraries = folder.resolve("libraries");
    Path javaBase = FileSystems.getFileSystem(URI.create("jrt:/")).getPath("/modules/java.base");
    forEachClass(javaBase, JDK_CLASSES, (name, bytes) -> patch(bytes, jdk.resolve(name)));
    for (Path library : codeToPatch()) {
      forEachClassIn(
          library, Pattern.compile(".*"), (name, bytes) -> patch(bytes, libraries.resolve(name)));
    }
    forEachClassIn(
        sourceOf(Scheduler.class),
        Pattern.compile(Scheduler.class.getPackageName() + ".*"),
        (name, bytes) -> write(jdk.resolve(name), bytes));
    if (!unused.isEmpty()) {
      throw new IllegalStateException(
          "nothing to patch for " + unused.stream().map(Patch::description).toList());
    }
  }

  public List<String> jvmOptions(String classPath) {
    return List.of(
        "--patch-module=java.base=" + jdk,
        "--add-exports=java.base/" + Scheduler.class.getPackageName() + "=ALL-UNNAMED",
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:-BytecodeVerificationRemote",
        "--class-path=" + libraries + ":" + classPath);
  }

  private void patch(byte[] original, Path copy) throws IOException {
    ClassModel type = CLASS_FILES.parse(original);
    for (Patch patch : patches) {
      if (patch.applies().test(type)) {
        byte[] patched = CLASS_FILES.transformClass(type, patch.change());
        write(copy, patched);
        type = CLASS_FILES.parse(patched);
        unused.remove(patch);
      }
    }
  }

  private static void write(Path file, byte[] bytes) throws IOException {
    Files.createDirectories(file.getParent());
    Files.write(file, bytes);
  }

  private interface ClassVisitor {
    void visit(String fileName, byte[] bytes) throws IOException;
  }

  private static List<Path> codeToPatch() throws IOException {
    List<Path> sources = new ArrayList<>();
    for (URL url : Collections.list(Scheduler.class.getClassLoader().getResources("io/tenure"))) {
      var server = SERVER_CODE.matcher(url.toString());
      if (server.matches()) {
        sources.add(Path.of(URI.create(server.group(1))));
      }
    }
    LIBRARIES.forEach(example -> sources.add(sourceOf(example)));
    return sources;
  }

  private static Path sourceOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  private static void forEachClassIn(Path source, Pattern names, ClassVisitor visitor)
      throws IOException {
    if (Files.isDirectory(source)) {
      forEachClass(source, names, visitor);
    } else {
      try (FileSystem jar = FileSystems.newFileSystem(source)) {
        forEachClass(jar.getPath("/"), names, visitor);
      }
    }
  }

  private static void forEachClass(Path root, Pattern names, ClassVisitor visitor)
      throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.toList()) {
        String name = root.relativize(file).toString();
        if (name.endsWith(".class") && names.matcher(name).matches()) {
          visitor.visit(name, Files.readAllBytes(file));
        }
      }
    }
  }
}
