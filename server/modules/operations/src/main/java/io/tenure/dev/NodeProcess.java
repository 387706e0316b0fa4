package io.tenure.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.wire.ClusterIds;
import io.tenure.wire.Generations;
import io.tenure.wire.RegistryCalls;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A node that was started.
 *
 * @param logStart how many bytes of the log earlier runs wrote
 */
record NodeProcess(DevNode node, List<String> command, Process process, Path log, long logStart) {
  private static final int PROBE_TIMEOUT_MILLIS = 2_000;
  private static final int LOG_LINES_SHOWN = 20;
  private static final String NO_ANSWER = "not answering yet";

  static NodeProcess start(DevNode node, List<String> command, Path root, Path log)
      throws IOException {
    long logStart = Files.exists(log) ? Files.size(log) : 0;
    Process process =
        new ProcessBuilder(command)
            .directory(root.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    process.getOutputStream().close();
    return new NodeProcess(node, command, process, log, logStart);
  }

  /** What the node says it still waits for, or nothing once it is ready. */
  Optional<String> whyNotReady() {
    // Such a node has started, and the next step is the user's or a deploy.
    return obstacle()
        .filter(why -> !why.startsWith(Generations.AWAITS_RESTORE))
        .filter(why -> !why.contains(RegistryCalls.UNCERTAIN));
  }

  /** Why its host may not run the jars that it was started with, if their shapes are the cause. */
  Optional<String> refusalOfShapes() {
    return obstacle().filter(why -> why.contains(RegistryCalls.UNCERTAIN));
  }

  private Optional<String> obstacle() {
    try {
      var url = URI.create(node.url() + "/readyz").toURL();
      var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
      connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
        connection.disconnect();
        return Optional.empty();
      }
      try (InputStream reasons = connection.getErrorStream()) {
        return Optional.of(
            reasons == null ? "not ready" : new String(reasons.readAllBytes(), UTF_8).strip());
      }
    } catch (IOException e) {
      return Optional.of(NO_ANSWER);
    }
  }

  /** The same process, with a command that also works once its data folder has been emptied. */
  NodeProcess withClusterId(String id) {
    boolean hasIt = command.contains(id) || command.contains("--cluster-id=" + id);
    List<String> longer =
        Stream.concat(command.stream(), hasIt ? Stream.of() : Stream.of("--cluster-id", id))
            .toList();
    return new NodeProcess(node, longer, process, log, logStart);
  }

  boolean needsClusterId() {
    return whyNotReady().filter(why -> why.contains(ClusterIds.ADVICE)).isPresent();
  }

  boolean answers() {
    return whyNotReady().filter(NO_ANSWER::equals).isEmpty();
  }

  String lastLogLines() throws IOException {
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(logStart);
      List<String> lines = new String(in.readAllBytes(), UTF_8).lines().toList();
      int first = Math.max(0, lines.size() - LOG_LINES_SHOWN);
      return String.join("\n", lines.subList(first, lines.size()));
    }
  }
}
