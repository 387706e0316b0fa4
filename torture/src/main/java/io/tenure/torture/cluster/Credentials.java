package io.tenure.torture.cluster;

import static java.util.stream.Collectors.joining;

import io.tenure.testkit.Program;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A secure cluster's credentials, made as an operator would make them. */
final class Credentials {
  private final Path folder;
  private final Server server;

  Credentials(Path folder, Server server) {
    this.folder = folder;
    this.server = server;
    cert("init");
  }

  /** Returns the flags with which the node requires credentials of others, and shows its own. */
  List<String> issueTo(Node node) {
    Path own = folder.resolve(node.id());
    cert(
        "issue",
        "--id=" + node.id(),
        "--region=" + node.region(),
        "--roles=" + node.roles().stream().map(Role::toString).collect(joining(",")),
        "--host=127.0.0.1",
        "--out=" + own);
    return List.of("--tls-dir=" + own);
  }

  private void cert(String... arguments) {
    var command = new ArrayList<>(server.command("-XX:TieredStopAtLevel=1"));
    command.add("cert");
    command.addAll(List.of(arguments));
    command.add("--ca=" + folder.resolve("ca"));
    try (Program program = Program.start(folder.resolve("cert.log"), command)) {
      if (program.awaitExit() != 0) {
        throw new IllegalStateException(program.output());
      }
    }
  }
}
