package io.tenure.stalls;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What every thread of the process is doing.
 *
 * <p>The threads are asked one at a time. The JVM's own dump would stop them all at a safepoint,
 * and keep them stopped for as long as the slowest, which may be the one that has stalled.
 */
final class ThreadDump {
  private static final int FRAMES_OF_STALLED = 24;
  private static final int FRAMES_OF_OTHERS = 3;
  private static final int MOST_THREADS = 1024;

  private ThreadDump() {}

  static String take(Thread stalled) {
    String busy = busyInKernel();
    StringBuilder text = new StringBuilder();
    Arrays.stream(stalled.getStackTrace())
        .limit(FRAMES_OF_STALLED)
        .forEach(frame -> text.append("    at ").append(frame).append('\n'));
    text.append("  not asleep: ").append(busy).append('\n');
    byActivity(stalled)
        .forEach(
            (activity, names) ->
                text.append("  %s: %s\n".formatted(String.join(" ", names), activity)));
    return text.toString();
  }

  /** This includes the threads of the collector, the compiler and RocksDB, which have no stack. */
  private static String busyInKernel() {
    try (Stream<Path> folders = Files.list(Path.of("/proc/self/task"))) {
      return folders
          .limit(MOST_THREADS)
          .map(ThreadDump::describeIfBusy)
          .filter(text -> !text.isEmpty())
          .collect(joining(", "));
    } catch (IOException | UncheckedIOException _) {
      return "unknown";
    }
  }

  private static String describeIfBusy(Path folder) {
    Whereabouts found = Whereabouts.read(folder);
    return switch (found.state()) {
      case RUNNING, UNINTERRUPTIBLE ->
          "%s (%s)".formatted(ProcFiles.read(folder.resolve("comm")), found.describe());
      case SLEEPING, UNKNOWN -> "";
    };
  }

  /** Most threads are idle in one of a few places, and then share a line. */
  private static Map<String, Set<String>> byActivity(Thread stalled) {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    Thread[] threads = new Thread[MOST_THREADS];
    Map<String, Set<String>> names = new TreeMap<>();
    for (Thread thread : Arrays.copyOf(threads, root.enumerate(threads))) {
      if (!thread.equals(stalled) && !thread.equals(Thread.currentThread())) {
        names.computeIfAbsent(activityOf(thread), _ -> new TreeSet<>()).add(thread.getName());
      }
    }
    return names;
  }

  /** The innermost frame, and then the first few that are not the JDK's. */
  private static String activityOf(Thread thread) {
    List<StackTraceElement> frames = List.of(thread.getStackTrace());
    return Stream.concat(
            frames.stream().limit(1),
            frames.stream()
                .skip(1)
                .filter(frame -> frame.getModuleName() == null)
                .limit(FRAMES_OF_OTHERS))
        .map(ThreadDump::shortly)
        .collect(joining(" < "));
  }

  private static String shortly(StackTraceElement frame) {
    String type = frame.getClassName();
    return type.substring(type.lastIndexOf('.') + 1) + "." + frame.getMethodName();
  }
}
