package io.tenure.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.tenure.runtime.scheduling.DeepThread;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a JVM's file {@code hs_err_pid….log} says about the thread that has crashed.
 *
 * @param thread the operating system's number for it, or for the owner of a {@link DeepThread}
 * @param isOnCarrier whether it runs virtual threads, as those of effects
 * @param runningClasses those that have a method {@code run} on its stack, as an effect has
 */
record CrashReport(int thread, boolean isOnCarrier, List<String> runningClasses) {
  /** The part on the thread ends well before this. */
  private static final int MOST_BYTES = 256 << 10;

  private static final Pattern THREAD =
      Pattern.compile("(?m)^Current thread .*? JavaThread \"(.*)\".*?\\bid=([0-9]{1,9})");
  private static final Pattern OWNER = Pattern.compile(DeepThread.NAME_PREFIX + "([0-9]{1,9})");
  private static final Pattern RUN = Pattern.compile("(?m)^[jJ] .*?(\\S+)\\.run\\(");
  private static final Pattern AFTER_STACK = Pattern.compile("(?m)^siginfo:|P R O C E S S");

  /** Where this JVM would write its report. It takes the first of these that it can. */
  static List<String> placesOfThisJvm() {
    String chosen =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ErrorFile")
            .getValue();
    return Stream.of(chosen, "hs_err_pid%p.log", "/tmp/hs_err_pid%p.log")
        .filter(place -> !place.isEmpty())
        .map(place -> place.replace("%p", Long.toString(ProcessHandle.current().pid())))
        .toList();
  }

  /** Empty unless the file has been written since that time. A container reuses the name. */
  static Optional<CrashReport> in(Path file, long sinceMillis) {
    if (file.toFile().lastModified() < sinceMillis || !Files.isRegularFile(file)) {
      return Optional.empty();
    }
    try (InputStream text = Files.newInputStream(file)) {
      return parse(new String(text.readNBytes(MOST_BYTES), ISO_8859_1));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Empty until the JVM has written the stack, and for a thread that runs no Java. */
  static Optional<CrashReport> parse(String text) {
    Matcher thread = THREAD.matcher(text);
    Matcher end = AFTER_STACK.matcher(text);
    if (!thread.find() || !end.find(thread.end())) {
      return Optional.empty();
    }
    String name = thread.group(1);
    Matcher owner = OWNER.matcher(name);
    Matcher runs = RUN.matcher(text.substring(thread.end(), end.start()));
    return Optional.of(
        new CrashReport(
            Integer.parseInt(owner.matches() ? owner.group(1) : thread.group(2)),
            name.startsWith("ForkJoinPool-"),
            runs.results().map(run -> run.group(1)).toList()));
  }
}
