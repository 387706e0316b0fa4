package io.tenure.torture.cluster;

import static java.util.stream.Collectors.joining;

import io.tenure.testkit.Credentials;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A secure cluster's certificates and tokens, made as an operator would make them. */
final class Security {
  private final Path folder;
  private final Server server;
  private final Path authority;
  private final Path secretFile;
  private final Path adminTokenFile;
  private final Credentials credentials;

  Security(Path folder, Server server) throws IOException {
    this.folder = folder;
    this.server = server;
    authority = folder.resolve("ca");
    String adminToken = UUID.randomUUID().toString();
    adminTokenFile = Files.writeString(folder.resolve("admin.token"), adminToken);
    secretFile = Files.writeString(folder.resolve("jwt.secret"), UUID.randomUUID().toString());
    run("cert", "init", "--ca=" + authority);
    // It has to outlast the jumps of the nodes' wall clocks.
    String token =
        run(
            "token",
            "--secret-file=" + secretFile,
            "--subject=torture",
            "--scope=write:*/*",
            "--lifetime=1000h");
    credentials =
        new Credentials(authority.resolve("ca.crt"), token.lines().toList().getLast(), adminToken);
  }

  void protect(Node node) {
    Path own = folder.resolve(node.id());
    run(
        "cert",
        "issue",
        "--ca=" + authority,
        "--id=" + node.id(),
        "--region=" + node.region(),
        "--roles=" + node.roles().stream().map(Role::toString).collect(joining(",")),
        "--host=127.0.0.1",
        "--out=" + own);
    String admin = "--admin-token-file=" + adminTokenFile;
    node.addFlags(
        List.of(
            "--tls-dir=" + own, "--https-dir=" + own, "--jwt-secret-file=" + secretFile, admin));
    node.useHttps(List.of("--ca=" + authority.resolve("ca.crt"), admin));
    credentials.useAt(node.url());
  }

  private String run(String... arguments) {
    var command = new ArrayList<>(server.command("-XX:TieredStopAtLevel=1"));
    command.addAll(List.of(arguments));
    try (Program program = Program.start(folder.resolve("commands.log"), command)) {
      if (program.awaitExit() != 0) {
        throw new IllegalStateException(program.output());
      }
      return program.output();
    }
  }
}
