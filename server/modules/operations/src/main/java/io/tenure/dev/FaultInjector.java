package io.tenure.dev;

import java.io.IOException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Kills, freezes and revives nodes at the request of Quillroom's page. It harms one node at a time,
 * because a cluster of three regions promises to carry on without one, and not without two.
 */
final class FaultInjector {
  private enum State {
    RUNNING,
    STARTING,
    FROZEN,
    DEAD
  }

  private final NodeProcesses processes;
  private final NodeCommands commands;
  private final Set<Process> frozen = new HashSet<>();
  private final Set<Process> starting = new HashSet<>();

  FaultInjector(NodeProcesses processes, NodeCommands commands) {
    this.processes = processes;
    this.commands = commands;
  }

  synchronized String describeNodes() {
    ArrayNode nodes = JsonMapper.shared().createArrayNode();
    for (NodeProcess each : processes.all()) {
      DevNode node = each.node();
      ObjectNode entry = nodes.addObject().put("id", node.id()).put("region", node.region());
      node.roles().forEach(entry.putArray("roles")::add);
      entry.put("url", node.url()).put("state", nameOf(stateOf(each)));
    }
    return nodes.toString();
  }

  /** Returns the reason if it refuses. */
  synchronized Optional<String> apply(String nodeId, String action) throws IOException {
    NodeProcess target =
        processes.all().stream().filter(it -> it.node().id().equals(nodeId)).findAny().orElse(null);
    if (target == null) {
      return Optional.of("There is no node " + nodeId + ".");
    }
    State state = stateOf(target);
    switch (action) {
      case "kill", "freeze" -> {
        for (NodeProcess each : processes.all()) {
          if (stateOf(each) != State.RUNNING) {
            return Optional.of("One at a time: wait until " + each.node().id() + " is back.");
          }
        }
        if (action.equals("kill")) {
          target.process().destroyForcibly().onExit().join();
        } else {
          signal("STOP", target.process());
          frozen.add(target.process());
        }
      }
      case "thaw" -> {
        if (state != State.FROZEN) {
          return Optional.of(nodeId + " is " + nameOf(state) + ".");
        }
        signal("CONT", target.process());
        frozen.remove(target.process());
        starting.add(target.process());
      }
      default -> {
        if (state != State.DEAD) {
          return Optional.of(nodeId + " is " + nameOf(state) + ".");
        }
        processes.restart(target, commands.root()).ifPresent(starting::add);
        DevFolder folder = commands.folder();
        folder.publish(new Announcement(folder, processes.all(), commands.roundTrips()).json());
      }
    }
    return Optional.empty();
  }

  private State stateOf(NodeProcess each) {
    Process process = each.process();
    if (!process.isAlive()) {
      return State.DEAD;
    }
    if (frozen.contains(process)) {
      return State.FROZEN;
    }
    if (starting.contains(process) && each.whyNotReady().isPresent()) {
      return State.STARTING;
    }
    starting.remove(process);
    return State.RUNNING;
  }

  private static String nameOf(State state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  /** Java cannot send these signals, and only a shell is sure to have a kill command. */
  private static void signal(String name, Process process) throws IOException {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().onExit().join();
  }
}
