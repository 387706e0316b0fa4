package io.tenure.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Shows an application's author the part of the hosts' logs that concerns them: whatever their code
 * prints, all warnings and errors, and reloads. It follows the files, so it also shows a node that
 * was restarted by hand.
 */
final class AppLogs {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Pattern NODES_OWN =
      Pattern.compile(
          "(?<object>\\[.*?] |)\\d{4}-\\S+ \\[.*?] (?<level>TRACE|DEBUG|INFO|WARN|ERROR) (?<logger>\\S+) - (?<text>.*)");

  private AppLogs() {}

  /** Follows the logs from their present ends, for as long as this process lives. */
  static void follow(List<NodeProcess> processes, PrintWriter out) throws IOException {
    for (NodeProcess each : processes) {
      if (each.node().has("host")) {
        InputStream log = new BufferedInputStream(Files.newInputStream(each.log()));
        log.skipNBytes(Files.size(each.log()));
        Thread.ofPlatform().daemon().start(() -> copy(each.node().id(), log, out));
      }
    }
  }

  private static void copy(String node, InputStream log, PrintWriter out) {
    var line = new ByteArrayOutputStream();
    try (log) {
      while (true) {
        int next = log.read();
        if (next < 0) {
          Thread.sleep(POLL_INTERVAL);
        } else if (next != '\n') {
          line.write(next);
        } else {
          shown(line.toString(UTF_8)).ifPresent(text -> out.println(node + " | " + text));
          line.reset();
        }
      }
    } catch (IOException | InterruptedException e) {
      out.println(node + " | cannot follow the log any longer: " + e);
    }
  }

  static Optional<String> shown(String line) {
    Matcher own = NODES_OWN.matcher(line);
    if (!own.matches()) {
      return Optional.of(line);
    }
    String level = own.group("level");
    if (level.equals("WARN") || level.equals("ERROR")) {
      return Optional.of(own.group("object") + level + " " + own.group("text"));
    }
    return own.group("logger").equals("AppReloader")
        ? Optional.of(own.group("text"))
        : Optional.empty();
  }
}
