package io.tenure.edge.http;

import java.time.Duration;

/**
 * What one node allows its clients. A caller is a token's subject, or without tokens an address.
 *
 * @param idleTimeout after this long without a request, a connection that is no WebSocket is closed
 * @param requestTimeout how long a small request or frame may take to arrive, once it has begun
 */
public record ClientLimits(
    int connections,
    int connectionsPerAddress,
    int socketsPerCaller,
    int callsPerSecondPerCaller,
    Duration idleTimeout,
    Duration requestTimeout) {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  /**
   * The idle timeout is above that of most proxies and client pools, so that they hang up first.
   */
  public static final ClientLimits DEFAULTS =
      new ClientLimits(
          UNLIMITED,
          UNLIMITED,
          UNLIMITED,
          UNLIMITED,
          Duration.ofMinutes(5),
          Duration.ofSeconds(10));
}
