package io.tenure.dev;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The JDK's archive of the classes that a node loads. Nodes map it, and so start sooner and share
 * that memory. It fits only one JDK and one build, so a start that finds none notes what its nodes
 * load, and makes one for the next. See journal/a-small-start.md.
 */
final class ClassCache {
  private static final String USE = "-XX:SharedArchiveFile=";
  private static final String LIST_SUFFIX = ".classes";
  private static final String UNFINISHED_SUFFIX = ".unfinished";

  /** Each JVM numbers the classes in its own way. Only those of users' jars refer to that. */
  private static final Pattern NUMBER = Pattern.compile(" id: \\d+$");

  private enum State {
    FITS,
    WANTED,
    UNUSED
  }

  private final Path root;
  private final Path jar;
  private final Path archive;
  private final Path scratch;
  private final State state;
  private volatile Process making;

  /** The options are those that the user has given for the nodes' JVMs. */
  ClassCache(Path root, Path jar, Path scratch, List<String> jvmOptions) {
    this.root = root;
    this.jar = jar;
    this.archive = Path.of(jar + ".jsa");
    this.scratch = scratch;
    if (jvmOptions.stream().anyMatch(it -> it.matches("-XX:(AOT|Shared|DumpLoaded).*|-Xshare.*"))) {
      state = State.UNUSED;
    } else if (isInUseHere()) {
      state = State.FITS;
    } else {
      boolean mayChange = System.getenv().getOrDefault("TENURE_NO_BUILD", "").isEmpty();
      state = mayChange && Files.isWritable(jar.getParent()) ? State.WANTED : State.UNUSED;
    }
  }

  /** The launcher offers the archive to this JVM too, which has checked it as a node's will. */
  private static boolean isInUseHere() {
    return System.getProperty("java.vm.info").contains("sharing")
        && ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .anyMatch(option -> option.startsWith(USE));
  }

  List<String> nodeOptions() {
    return switch (state) {
      // At a random address, each node would have to rewrite every page of it.
      case FITS ->
          List.of(
              USE + archive,
              "-XX:+VerifySharedSpaces",
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:ArchiveRelocationMode=0",
              "-Xlog:cds*=off,aot*=off");
      case WANTED -> List.of("-XX:DumpLoadedClassList=" + scratch.resolve("%p" + LIST_SUFFIX));
      case UNUSED -> List.of();
    };
  }

  /** For when the nodes serve. It waits for nothing, and a failure costs only speed. */
  void makeIfWanted() {
    if (state == State.WANTED) {
      Thread.ofPlatform().name("class-cache").daemon().start(this::make);
    }
  }

  void stopMaking() {
    Process process = making;
    if (process != null) {
      process.destroyForcibly();
    }
  }

  private void make() {
    Path unfinished = Path.of(archive + "." + ProcessHandle.current().pid() + UNFINISHED_SUFFIX);
    try {
      deleteUnfinished();
      Path list = Files.write(scratch.resolve("class-list"), classesIn(scratch), ISO_8859_1);
      making =
          new ProcessBuilder(
                  "nice",
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "@" + root.resolve("server/jvm.options"),
                  "-Xshare:dump",
                  "-XX:SharedClassListFile=" + list,
                  USE + unfinished,
                  "-cp",
                  jar.toString())
              .redirectErrorStream(true)
              .redirectOutput(Redirect.to(scratch.resolve("class-cache.log").toFile()))
              .start();
      if (making.waitFor() == 0) {
        Files.move(unfinished, archive, ATOMIC_MOVE);
      }
    } catch (IOException | InterruptedException _) {
      // The next start tries again.
    }
  }

  private void deleteUnfinished() throws IOException {
    String glob = archive.getFileName() + ".*" + UNFINISHED_SUFFIX;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(jar.getParent(), glob)) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** What any of the nodes has loaded, apart from users' classes. They are still writing. */
  static Set<String> classesIn(Path folder) throws IOException {
    Set<String> classes = new LinkedHashSet<>();
    try (DirectoryStream<Path> lists = Files.newDirectoryStream(folder, "*" + LIST_SUFFIX)) {
      for (Path list : lists) {
        String text = Files.readString(list, ISO_8859_1);
        text.substring(0, text.lastIndexOf('\n') + 1)
            .lines()
            .filter(line -> !line.contains(" source: "))
            .forEach(line -> classes.add(NUMBER.matcher(line).replaceFirst("")));
      }
    }
    return classes;
  }
}
