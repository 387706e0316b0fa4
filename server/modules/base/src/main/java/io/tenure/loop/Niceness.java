package io.tenure.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Lowers one thread's share of the CPU, on Linux, where the JVM ignores {@link Thread#setPriority}.
 * Elsewhere it does nothing.
 */
public final class Niceness {
  private static final int UNKNOWN = 0;
  private static final int PRIO_PROCESS = 0;

  private Niceness() {}

  public static int idOfThisThread() {
    try {
      Path link = Files.readSymbolicLink(Path.of("/proc/thread-self"));
      return Integer.parseInt(link.getFileName().toString());
    } catch (IOException | NumberFormatException _) {
      return UNKNOWN;
    }
  }

  public static void set(int threadId, int niceness) {
    try {
      if (threadId != UNKNOWN) {
        int _ = (int) Libc.SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceness);
      }
    } catch (Throwable e) {
      LoggerFactory.getLogger(Niceness.class).debug("cannot lower a thread's priority", e);
    }
  }

  /** Linked on first use, which most hosts never come to. */
  private static final class Libc {
    static final MethodHandle SET_PRIORITY =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
