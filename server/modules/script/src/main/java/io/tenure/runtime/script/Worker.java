package io.tenure.runtime.script;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tenure.loop.Niceness;
import io.tenure.runtime.scheduling.SharedCore;
import io.tenure.runtime.scheduling.TurnThread;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One Node process, and the pipes to it. */
final class Worker implements TurnThread.Deputy {
  static final int LOWEST_PRIORITY = 19;

  private static final long NOT_ASKED = -1;
  private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s+(\\d+) kB");
  private static final Pattern PRIVATE = Pattern.compile("RssAnon:\\s+(\\d+) kB");
  private static final Duration SLOW_CPU = Duration.ofMillis(120);
  private static final Duration SLOW_TIME = Duration.ofMillis(600);

  /** A process that a signal has ended has the status 128 plus that signal's number. */
  private static final int TRAPPED = 128 + 5;

  private static final int ABORTED = 128 + 6;
  private static final int SIGKILL = 9;
  private static final int KILLED = 128 + SIGKILL;

  /** The JDK reads a file in /proc before it kills, and without a free descriptor does nothing. */
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  /** Why a process has ended. */
  enum Death {
    OUT_OF_MEMORY,
    /** By its host, an operator or the kernel. That says nothing about the code that it ran. */
    KILLED,
    OTHER
  }

  private final Process process;
  private final DataInputStream in;

  private volatile long cpuAtFirstAskNanos = NOT_ASKED;
  private volatile long cpuNanos;
  private volatile long firstAskedNanos;
  private volatile boolean stopsIfSlow;
  private volatile boolean isBuildingDocument;
  private volatile boolean keepsInstances;
  private volatile boolean isSlow;
  private volatile boolean isSpent;
  private volatile int core = SharedCore.ANY;

  /** Guarded by its {@link Workers}. */
  long idleSinceNanos;

  Worker(Process process) {
    this.process = process;
    this.in = new DataInputStream(process.getInputStream());
    SharedCore.shortenSlices((int) process.pid());
  }

  void send(Frame.Builder frame) throws IOException {
    frame.writeTo(process.getOutputStream());
  }

  /** Waits for the next frame. Only the end of the process interrupts that. */
  Frame receive() throws IOException {
    return receive(_ -> {});
  }

  /** The listener hears the frame's size in bytes before any of it is read. */
  Frame receive(LongConsumer listener) throws IOException {
    return Frame.readFrom(in, listener);
  }

  /** For a reader that has to know a frame's length before it takes the frame. */
  DataInputStream input() {
    return in;
  }

  @Override
  public long pid() {
    return process.pid();
  }

  /** From now on it runs this thread's turn, whose limits apply to it. */
  void beginTurn() {
    cpuAtFirstAskNanos = NOT_ASKED;
    stopsIfSlow = false;
    isBuildingDocument = false;
    isSlow = false;
    moveTo(SharedCore.stayHere());
    if (Thread.currentThread() instanceof TurnThread thread) {
      thread.setDeputy(this);
    }
  }

  /**
   * The present turn builds a large Yjs document, which later turns will use. If that cost the
   * process its priority, and so its life, every turn would have to build the document again.
   */
  void noteLargeDocument() {
    isBuildingDocument = true;
  }

  /**
   * From now on a slow turn does not cost it its priority, since its instances would end with it.
   */
  void dedicateToKeptInstances() {
    keepsInstances = true;
  }

  /** For a batch, in which a slow call must neither hold up the others nor get them blamed. */
  void stopIfSlow() {
    stopsIfSlow = true;
  }

  void endTurn() {
    if (Thread.currentThread() instanceof TurnThread thread) {
      thread.setDeputy(null);
    }
    SharedCore.moveFreely();
  }

  private void moveTo(int wanted) {
    if (core != wanted && process.isAlive()) {
      core = wanted;
      SharedCore.confine((int) process.pid(), wanted);
    }
  }

  /** Whether the watchdog has noticed its present turn. */
  boolean isSlow() {
    return isSlow;
  }

  /** It gets no further turn. */
  void markSpent() {
    isSpent = true;
  }

  boolean isUsable() {
    return !isSpent && process.isAlive();
  }

  /** The memory that the process holds. It is 0 where the system does not say. */
  long residentBytes() {
    return bytesInStatus(RESIDENT);
  }

  /** The same without the pages of files, such as Node's code, which all processes share. */
  long privateBytes() {
    return bytesInStatus(PRIVATE);
  }

  private long bytesInStatus(Pattern line) {
    try {
      Matcher found = line.matcher(Files.readString(Path.of("/proc/" + pid() + "/status")));
      return found.find() ? Long.parseLong(found.group(1)) << 10 : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  /** All that the process has used, as far as that was seen while it lived. */
  long totalCpuNanos() {
    cpuNanos = process.info().totalCpuDuration().map(Duration::toNanos).orElse(cpuNanos);
    return cpuNanos;
  }

  @Override
  public long cpuNanos() {
    long totalNanos = totalCpuNanos();
    long firstNanos = cpuAtFirstAskNanos;
    if (firstNanos == NOT_ASKED) {
      firstAskedNanos = System.nanoTime();
      cpuAtFirstAskNanos = totalNanos;
      return 0;
    } else if (stopsIfSlow
        && (totalNanos - firstNanos > SLOW_CPU.toNanos()
            || System.nanoTime() - firstAskedNanos > SLOW_TIME.toNanos())) {
      stop();
    }
    // The watchdog asks twice only about a slow turn, which should have any core that is free.
    isSlow = true;
    moveTo(SharedCore.ANY);
    return totalNanos - firstNanos;
  }

  /**
   * A priority cannot be raised again, and a new worker is dear, so only the last step is taken.
   */
  @Override
  public void lowerPriority(int niceness) {
    if (niceness == LOWEST_PRIORITY
        && !isBuildingDocument
        && !keepsInstances
        && process.isAlive()) {
      markSpent();
      Niceness.set((int) process.pid(), niceness);
    }
  }

  /** Kills the process, and waits for nothing. */
  @Override
  public void stop() {
    markSpent();
    try {
      if (!process.toHandle().destroyForcibly() && process.isAlive()) {
        int _ = (int) KILL.invokeExact((int) process.pid(), SIGKILL);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Kills the process, and closes the pipes. */
  void close() {
    stop();
    process.destroyForcibly();
  }

  /** For a worker whose pipe has broken. */
  Death death() {
    try {
      if (!process.waitFor(2, TimeUnit.SECONDS)) {
        return Death.OTHER;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Death.KILLED;
    }
    return switch (process.exitValue()) {
      case TRAPPED, ABORTED -> Death.OUT_OF_MEMORY;
      case KILLED -> Death.KILLED;
      default -> Death.OTHER;
    };
  }
}
