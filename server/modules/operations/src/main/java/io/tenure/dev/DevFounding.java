package io.tenure.dev;

import io.tenure.admin.AdminCredentials;
import io.tenure.admin.Founder;
import io.tenure.security.tokens.SecretFiles;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;

/**
 * Does for {@code dev} what {@code init} does, if none of its nodes knows a cluster. The nodes'
 * commands have no part in it, so running them again founds nothing.
 */
final class DevFounding {
  private final NodeCommands commands;
  private Optional<Founder> founder = Optional.empty();
  private Optional<String> clusterId = Optional.empty();

  DevFounding(NodeCommands commands) {
    this.commands = commands;
  }

  private Founder newFounder() throws CannotStart {
    List<DevNode> nodes =
        commands.nodes().stream()
            .sorted(Comparator.comparing(node -> !node.has("coordinator")))
            .toList();
    var credentials = new LinkedHashMap<URI, AdminCredentials>();
    for (DevNode node : nodes) {
      credentials.put(URI.create(node.url()), credentialsFor(node, commands));
    }
    boolean isForRestore = commands.flags(nodes.getFirst()).contains("--await-restore");
    return Founder.at(List.copyOf(credentials.keySet()), credentials::get, isForRestore);
  }

  /**
   * The token's file is named among the node's flags, by --secure or by the user. If it is not, the
   * node may have made one.
   */
  static AdminCredentials credentialsFor(DevNode node, NodeCommands commands) throws CannotStart {
    var arguments = new ArrayList<>(commands.flags(node));
    Path initToken = commands.folder().dataOf(node).resolve(SecretFiles.INIT_TOKEN);
    if (Files.exists(initToken)) {
      arguments.addFirst("--admin-token-file=" + initToken);
    }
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

  /**
   * Call this again and again while the nodes start, once they all answer. It gives the cluster's
   * id as soon as a node knows that.
   */
  Optional<String> advance() throws CannotStart, InterruptedException {
    if (founder.isEmpty()) {
      founder = Optional.of(newFounder());
    }
    try {
      clusterId = clusterId.isPresent() ? clusterId : founder.get().foundUnlessKnown();
      return clusterId;
    } catch (Founder.NotFounded e) {
      throw new CannotStart("cannot found the cluster: " + e.getMessage());
    }
  }
}
