package io.tenure.bench.growth;

import io.tenure.bench.scenario.Site;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Nodes that join a local cluster. Each is started as one of its nodes was, on the same cores. */
final class Newcomers implements AutoCloseable {
  /** {@code dev} may use a thousand ports, and takes its own from the start of those. */
  private static final int FIRST_PORT_OFFSET = 500;

  private final Site site;
  private final List<String> ids = new ArrayList<>();
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private int nextPort;

  Newcomers(Site site) {
    if (site.pids().isEmpty() || site.pids().containsValue(0L)) {
      throw new IllegalArgumentException("this workload needs a ./tenure dev on this machine");
    }
    this.site = site;
    this.nextPort = site.edge(0, 0).getPort() + FIRST_PORT_OFFSET;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  List<String> ids() {
    return List.copyOf(ids);
  }

  /** It is a host and a store. Its folder and its log lie beside the model's. */
  void startCopyOf(String model) throws IOException {
    String id = "%s-copy-%d".formatted(model, ids.size() + 1);
    Path folder = site.folders().get(model).resolveSibling(id);
    List<String> command = coresOf(site.pids().get(model));
    command.addAll(commandOf(model, folder.resolveSibling("cluster.json")));
    replace(command, "--id", id);
    replace(command, "--roles", "host,store");
    replace(command, "--data", folder.toString());
    replace(command, "--listen", freeAddress());
    replace(command, "--http", freeAddress());
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolveSibling(id + ".log").toFile())
            .start());
    ids.add(id);
  }

  /** Unlike the command line of the running process, it has the cluster's id. */
  private static List<String> commandOf(String node, Path description) {
    return JsonMapper.shared()
        .readTree(description)
        .required("nodes")
        .valueStream()
        .filter(each -> each.required("id").asString().equals(node))
        .flatMap(each -> each.required("command").valueStream())
        .map(JsonNode::asString)
        .toList();
  }

  /** The start of a command that runs on the same cores as this process. */
  private static List<String> coresOf(long pid) throws IOException {
    List<String> command = new ArrayList<>();
    Path status = Path.of("/proc", Long.toString(pid), "status");
    for (String line : Files.exists(status) ? Files.readAllLines(status) : List.<String>of()) {
      if (line.startsWith("Cpus_allowed_list:")) {
        Collections.addAll(command, "taskset", "--cpu-list", line.replaceFirst(".*:\\s*", ""));
      }
    }
    return command;
  }

  private static void replace(List<String> command, String flag, String value) {
    command.set(command.indexOf(flag) + 1, value);
  }

  private String freeAddress() {
    while (true) {
      try (var socket = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
        return "127.0.0.1:" + socket.getLocalPort();
      } catch (IOException _) {
        // Another program has this port.
      }
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
  }
}
