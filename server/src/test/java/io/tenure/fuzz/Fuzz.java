package io.tenure.fuzz;

import com.code_intelligence.jazzer.Jazzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** {@code ./tenure fuzz TARGET [JAZZER'S OPTIONS]}: starts Jazzer from the target's corpus. */
public final class Fuzz {
  private static final String INSTRUMENTED =
      "io.tenure.**:io.netty.handler.codec.**:tools.jackson.core.**:com.google.protobuf.Coded**";

  private static Target target;

  private Fuzz() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Optional<Target> named = arguments.length == 0 ? Optional.empty() : named(arguments[0]);
    if (named.isEmpty()) {
      List<String> words = Arrays.stream(Target.values()).map(each -> each.word).toList();
      System.err.println("Usage: ./tenure fuzz TARGET [JAZZER'S OPTIONS], with one of " + words);
      System.exit(2);
    }
    target = named.get();
    Path folder = Path.of(System.getProperty("tenure.root"), "server/target/fuzz", target.word);
    Path corpus = Files.createDirectories(folder.resolve("corpus"));
    for (String line : target.corpus()) {
      // Instrumented, a megabyte takes as long as a thousand other inputs.
      if (!line.contains("<1m>")) {
        Files.write(corpus.resolve("seed-%08x".formatted(line.hashCode())), Target.bytesOf(line));
      }
    }
    var options =
        new ArrayList<>(
            List.of(
                "--target_class=" + Fuzz.class.getName(),
                "--instrumentation_includes=" + INSTRUMENTED,
                // It fails on the Unsafe calls in Netty's queues.
                "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.UnsafeSanitizer",
                "--reproducer_path=" + folder,
                "-artifact_prefix=" + folder + "/",
                "-max_total_time=300",
                "-max_len=4096",
                "-len_control=10",
                "-timeout=60",
                "-entropic_scale_per_exec_time=1",
                "-print_final_stats=1"));
    options.addAll(List.of(arguments).subList(1, arguments.length));
    options.add(corpus.toString());
    Jazzer.main(options.toArray(String[]::new));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    try {
      target.run.accept(input);
    } catch (RuntimeException | Error finding) {
      finding.addSuppressed(new Exception("for " + target.word + ".txt: " + Target.lineOf(input)));
      throw finding;
    }
  }

  private static Optional<Target> named(String word) {
    return Arrays.stream(Target.values()).filter(each -> each.word.equals(word)).findFirst();
  }
}
