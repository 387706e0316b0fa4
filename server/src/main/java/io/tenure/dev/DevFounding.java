package io.tenure.dev;

import io.tenure.admin.AdminCredentials;
import io.tenure.admin.Founder;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine;

/**
 * Does for {@code dev} what {@code init} does, if none of its nodes knows a cluster. The nodes'
 * commands have no part in it, so running them again founds nothing.
 */
final class DevFounding {
  private final Founder founder;
  private boolean isDone;

  DevFounding(NodeCommands commands) throws CannotStart {
    List<DevNode> nodes =
        commands.nodes().stream()
            .sorted(Comparator.comparing(node -> !node.has("coordinator")))
            .toList();
    List<String> flags = commands.flags(nodes.getFirst());
    founder =
        Founder.at(
            nodes.stream().map(node -> URI.create(node.url())).toList(),
            credentialsFor(nodes.getFirst(), flags, commands),
            flags.contains("--await-restore"));
  }

  /** The token's file is named among the node's flags, by --secure or by the user. */
  private static AdminCredentials credentialsFor(
      DevNode node, List<String> flags, NodeCommands commands) throws CannotStart {
    var arguments = new ArrayList<>(flags);
    if (node.isSecure()) {
      arguments.add("--ca=" + commands.folder().credentials().authorityFile());
    }
    var credentials = new AdminCredentials();
    try {
      new CommandLine(credentials)
          .registerConverter(Path.class, commands.root()::resolve)
          .setUnmatchedArgumentsAllowed(true)
          .setOverwrittenOptionsAllowed(true)
          .parseArgs(arguments.toArray(String[]::new));
    } catch (CommandLine.ParameterException e) {
      throw new CannotStart(e.getMessage());
    }
    return credentials;
  }

  /** Call this again and again while the nodes start. */
  void advance() throws CannotStart, InterruptedException {
    try {
      isDone = isDone || founder.foundUnlessKnown();
    } catch (Founder.NotFounded e) {
      throw new CannotStart("cannot found the cluster: " + e.getMessage());
    }
  }
}
