package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import io.tenure.edge.http.ClientLimits;
import java.time.Duration;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** What a node allows its HTTP clients. */
final class LimitOptions {
  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description = "Clients' connections. Default: as many as the heap and the file limit allow.")
  private int connections = ClientLimits.UNLIMITED;

  // Keeps one machine from taking all connections. Off because all clients behind a proxy share its
  // address. Set it if clients connect directly. Not measured, and no journal entry treats it.
  @Option(
      names = "--max-connections-per-address",
      paramLabel = "N",
      description = "Those from one IP address. Default: no limit, since it may be a proxy's.")
  private int connectionsPerAddress = ClientLimits.UNLIMITED;

  // Keeps one caller from taking all sockets. Off because no number suits every application, and
  // without tokens a caller is an address, perhaps a proxy's. Set it on a public edge with tokens.
  // Not measured, and no journal entry treats it.
  @Option(
      names = "--max-sockets-per-caller",
      paramLabel = "N",
      description = "Edge: one caller's WebSockets. Default: no limit.")
  private int socketsPerCaller = ClientLimits.UNLIMITED;

  // Holds back one caller's flood, which is the only help for other calls that look just like that
  // flood. Off because one caller may be a whole backend or a proxy. Set it on a public edge with
  // tokens. The gain was not measured. See journal/bugs/flood-starves-other-objects.md.
  @Option(
      names = "--max-rate-per-caller",
      paramLabel = "N",
      description = "Edge: one caller's calls a second. Default: no limit.")
  private int ratePerCaller = ClientLimits.UNLIMITED;

  @Option(
      names = "--idle-timeout",
      paramLabel = "TIME",
      description = "Close an HTTP connection that sends no request for so long. Default: 5m.")
  private Duration idleTimeout = ClientLimits.DEFAULTS.idleTimeout();

  @Option(
      names = "--request-timeout",
      paramLabel = "TIME",
      description =
          "Close a connection whose request takes so long to arrive, plus a second for each 8 KiB. Default: 10s.")
  private Duration requestTimeout = ClientLimits.DEFAULTS.requestTimeout();

  ClientLimits limits() {
    return new ClientLimits(
        connections,
        connectionsPerAddress,
        socketsPerCaller,
        ratePerCaller,
        idleTimeout,
        requestTimeout);
  }

  void check() {
    require(
        IntStream.of(connections, connectionsPerAddress, socketsPerCaller, ratePerCaller)
            .allMatch(limit -> limit > 0),
        "the --max options must be positive");
  }
}
