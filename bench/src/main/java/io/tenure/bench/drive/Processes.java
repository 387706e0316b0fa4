package io.tenure.bench.drive;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Further processes like this one, for more descriptors than one may have. */
public final class Processes {
  private static final int SPARE_DESCRIPTORS = 500;

  private Processes() {}

  /** The JVM has already raised its limit as far as it may. */
  public static int neededFor(long descriptors) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      long each = Math.max(100, system.getMaxFileDescriptorCount() - SPARE_DESCRIPTORS);
      return (int) Math.ceilDiv(descriptors, each);
    }
    return 1;
  }

  public static List<String> command(Class<?> main, Path root) {
    List<String> command = new ArrayList<>();
    command.add(jdkTool("java"));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-Dtenure.root=" + root);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    return command;
  }

  public static String jdkTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }
}
