package io.tenure.raft.log;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tenure.kv.Folders;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A node's logs on a real disk. Laps end only when the test lets time pass. */
final class LoggingNode implements AutoCloseable {
  /** One replica's log, and what it should hold. */
  final class Log {
    final Path folder;
    final List<Entry> entries = new ArrayList<>();
    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    final EntryLog log;

    private Log(int group, long committedIndex) throws IOException {
      folder = root.resolve(Integer.toString(group));
      Files.createDirectories(folder.resolve("meta"));
      var settings = new LogSettings(folder, segmentBytes, () -> keepsOldForm);
      log = node.open(settings, committedIndex, new FailureLatch(failures::add), entries::add);
    }

    /** No two entries have the same data, unless they are very short. */
    void append(long term, int... sizes) {
      for (int size : sizes) {
        String name = "<%s:%d:%d>".formatted(folder.getFileName(), term, entries.size() + 1);
        append(term, ByteString.copyFromUtf8((name + "x".repeat(size)).substring(0, size)));
      }
    }

    void append(long term, ByteString data) {
      long precedingTerm = entries.isEmpty() ? 1 : entries.getLast().term();
      entries.add(new Entry(entries.size() + 1, term, Entry.Kind.COMMAND, data));
      log.append(precedingTerm, List.of(entries.getLast()));
    }

    CompletableFuture<Void> sync(long withinNanos) {
      var synced = new CompletableFuture<Void>();
      log.sync(withinNanos, () -> synced.complete(null));
      return synced;
    }

    void write(long term, int... sizes) {
      append(term, sizes);
      sync(0).orTimeout(1, TimeUnit.MINUTES).join();
    }

    void truncateFrom(int index) {
      log.truncateFrom(index);
      entries.subList(index - 1, entries.size()).clear();
    }

    List<Path> files() throws IOException {
      return Folders.list(folder.resolve("log"));
    }
  }

  final Path root;
  volatile boolean keepsOldForm;
  volatile Executor background = Thread::startVirtualThread;
  volatile Executor afterPass = Runnable::run;
  int segmentBytes = 1 << 20;

  private final NodeLog node;
  private final List<Log> logs = new ArrayList<>();
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicInteger tasks = new AtomicInteger();

  LoggingNode(Path root) {
    this(root, true, Duration.ofHours(1));
  }

  LoggingNode(Path root, boolean isDirect, Duration slowSync) {
    this.root = root;
    var tuning =
        new NodeLog.Tuning(
            slowSync, path -> isDirect && BlockWriter.canBeDirect(path), nowNanos::get);
    node =
        new NodeLog(root.toString(), root, it -> afterPass.execute(it), this::inBackground, tuning);
  }

  private void inBackground(Runnable task) {
    tasks.incrementAndGet();
    background.execute(
        () -> {
          task.run();
          tasks.decrementAndGet();
        });
  }

  Log open(int group, long committedIndex) throws IOException {
    logs.add(new Log(group, committedIndex));
    return logs.getLast();
  }

  /** The lap ends with this log's write, and then all that was left to the background is done. */
  void endLapAfter(Duration time, Log last) {
    awaitQuiet();
    nowNanos.addAndGet(time.toNanos());
    // The second is taken up only after the lap has been ended.
    last.sync(0).join();
    last.sync(0).join();
    awaitQuiet();
  }

  void awaitQuiet() {
    await().pollInterval(Duration.ofMillis(1)).until(() -> tasks.get() == 0);
  }

  void awaitAsleep() {
    Thread writer =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals(root + "-raft-log"))
            .findAny()
            .orElseThrow();
    await().until(() -> writer.getState() == Thread.State.TIMED_WAITING);
  }

  List<Path> files() throws IOException {
    return LogSurvey.filesIn(root.resolve(NodeLog.FOLDER));
  }

  /** What a crash would leave now. */
  Path copyTo(Path copy) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(root.relativize(file)));
      }
    }
    return copy;
  }

  @Override
  public void close() {
    logs.forEach(it -> it.log.close());
    node.close();
    awaitQuiet();
  }
}
