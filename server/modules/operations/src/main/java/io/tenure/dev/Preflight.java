package io.tenure.dev;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.jar.JarFile;

/** Finds what would make a node fail, while nothing has been started or changed yet. */
final class Preflight {
  private Preflight() {}

  static void checkJar(Path jar) throws CannotStart {
    if (!Files.isRegularFile(jar)) {
      throw new CannotStart("--app " + jar + ": no such file");
    }
    try {
      new JarFile(jar.toFile()).close();
    } catch (IOException e) {
      throw new CannotStart("--app " + jar + " is not a jar: " + e.getMessage());
    }
  }

  static void checkPorts(List<DevNode> nodes) throws CannotStart {
    for (DevNode node : nodes) {
      checkPort(node.httpPort());
      checkPort(node.peerPort());
    }
  }

  private static void checkPort(int port) throws CannotStart {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(DevNode.LOOPBACK), port));
    } catch (IOException e) {
      throw new CannotStart(
          "cannot listen on port %d (%s). Choose another --port.".formatted(port, e.getMessage()));
    }
  }

  /** Nodes outlive a {@code dev} that was killed outright, and so do those restarted by hand. */
  static void checkNoSurvivors(DevFolder folder, List<DevNode> nodes) throws CannotStart {
    List<String> dataFolders = nodes.stream().map(node -> folder.dataOf(node).toString()).toList();
    String pids =
        ProcessHandle.allProcesses()
            .filter(process -> dataFolders.contains(dataOption(process)))
            .map(process -> Long.toString(process.pid()))
            .collect(joining(" "));
    if (!pids.isEmpty()) {
      throw new CannotStart(
          "%s is in use by nodes of an earlier run. Stop them first: kill %s"
              .formatted(folder.path(), pids));
    }
  }

  private static String dataOption(ProcessHandle process) {
    List<String> arguments = process.info().arguments().map(Arrays::asList).orElse(List.of());
    int value = arguments.indexOf("--data") + 1;
    return value > 0 && value < arguments.size() ? arguments.get(value) : "";
  }
}
