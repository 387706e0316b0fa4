package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a program that may harm or end its process. */
public final class OwnJvm {
  private static final int MOST_DESCRIPTORS = 1024;

  private OwnJvm() {}

  /** For such a program: runs the work while the process can open no further file. */
  public static void withoutDescriptors(Runnable work) throws IOException {
    List<FileInputStream> taken = new ArrayList<>();
    try {
      while (taken.size() < MOST_DESCRIPTORS) {
        taken.add(new FileInputStream("/dev/null"));
      }
    } catch (FileNotFoundException _) {
      work.run();
    }
    for (FileInputStream each : taken) {
      each.close();
    }
  }

  /** What the class's {@code main} prints, with this as its working and its temporary folder. */
  public static String outputOf(Class<?> program, Path folder, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.addAll(List.of("sh", "-c", "ulimit -n " + MOST_DESCRIPTORS + "; exec \"$@\"", "sh"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xss4m", "-Xmx512m", "-Djava.io.tmpdir=" + folder));
    if (System.getProperty("tenure.sqlite") != null) {
      command.add("-Dtenure.sqlite=" + System.getProperty("tenure.sqlite"));
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), program.getName()));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
