package io.tenure.bench.room;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.bench.drive.Credentials;
import io.tenure.bench.drive.Processes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The parent's side of its {@link Audience} processes. */
final class Audiences implements AutoCloseable {
  private final List<Process> processes = new ArrayList<>();

  Audiences(Path root, List<Order> orders) throws IOException {
    for (Order order : orders) {
      Process process =
          Credentials.current()
              .passTo(new ProcessBuilder(Processes.command(Audience.class, root)))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      processes.add(process);
      tell(process, JsonMapper.shared().writeValueAsString(order));
    }
    processes.forEach(Audiences::answerOf);
  }

  void startAt(long startNanos) throws IOException {
    for (Process process : processes) {
      tell(process, Long.toString(startNanos));
    }
  }

  /** Each one's report, once its listeners have heard the last event or given up on it. */
  List<JsonNode> finishAt(int lastSeq) throws IOException {
    for (Process process : processes) {
      tell(process, Integer.toString(lastSeq));
    }
    return processes.stream().map(Audiences::answerOf).toList();
  }

  Map<String, Long> pids() {
    return processes.stream().collect(Collectors.toMap(each -> "" + each.pid(), Process::pid));
  }

  private static void tell(Process process, String line) throws IOException {
    process.outputWriter(UTF_8).append(line).append('\n').flush();
  }

  /** The JVM's own warnings come this way too. */
  private static JsonNode answerOf(Process process) {
    return process
        .inputReader(UTF_8)
        .lines()
        .filter(line -> line.startsWith(Audience.ANSWER))
        .findFirst()
        .map(line -> JsonMapper.shared().readTree(line.substring(Audience.ANSWER.length())))
        .orElseThrow(() -> new IllegalStateException("a process of listeners failed"));
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
  }
}
