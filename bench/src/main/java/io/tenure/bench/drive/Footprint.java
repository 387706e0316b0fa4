package io.tenure.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The memory of a JVM on this machine, in KiB. What could not be read is not a number. */
public record Footprint(double liveHeap, double direct, double resident) {
  public static final Footprint NONE = new Footprint(0, 0, 0);

  /** The JVM's own count of direct buffers misses those that Netty allocates. This one does not. */
  public static final String JVM_OPTION = "-XX:NativeMemoryTracking=summary";

  public static Footprint of(long pid) throws IOException {
    ask(pid, "GC.run");
    return new Footprint(
        find("Total +\\d+ +(\\d+)", ask(pid, "GC.class_histogram")) / 1024,
        find("Other \\(reserved=\\d+KB, committed=(\\d+)KB", ask(pid, "VM.native_memory")),
        residentKib(pid));
  }

  /** Unlike {@link #of}, this does not disturb the process. */
  public static double residentKib(long pid) throws IOException {
    Path status = Path.of("/proc/" + pid + "/status");
    return find("VmRSS:\\s+(\\d+)", Files.exists(status) ? Files.readString(status) : "");
  }

  public Footprint plusGrowth(Footprint before, Footprint after) {
    return new Footprint(
        liveHeap + after.liveHeap - before.liveHeap,
        direct + after.direct - before.direct,
        resident + after.resident - before.resident);
  }

  private static String ask(long pid, String command) throws IOException {
    Process jcmd =
        new ProcessBuilder(Processes.jdkTool("jcmd"), Long.toString(pid), command)
            .redirectErrorStream(true)
            .start();
    return new String(jcmd.getInputStream().readAllBytes(), UTF_8);
  }

  private static double find(String pattern, String text) {
    Matcher matcher = Pattern.compile(pattern).matcher(text);
    return matcher.find() ? Double.parseDouble(matcher.group(1)) : Double.NaN;
  }
}
