package io.tenure.client;

import java.net.URI;
import java.net.http.WebSocketHandshakeException;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;
import tools.jackson.core.JacksonException;

/** Says why one subscription's sockets fail to open, and whether it is worth trying again. */
final class Diagnosis {
  private boolean hasConnected;
  private boolean hadTokenRefused;

  void connected() {
    hasConnected = true;
    hadTokenRefused = false;
  }

  /**
   * Says why a socket with this token did not open.
   *
   * @throws RefusedException if the reason will last
   */
  Problem explain(URI edge, Optional<String> token, Throwable failure) {
    boolean followsRefusedToken = hadTokenRefused;
    Problem problem =
        failure instanceof WebSocketHandshakeException handshake
            ? Problem.in(
                handshake.getResponse().statusCode(),
                String.valueOf(handshake.getResponse().body()))
            : Problem.unreachable(edge.getAuthority() + ": cannot connect: " + failure, false);
    hadTokenRefused = problem.status() == 401;
    // A token may have expired on its way, so a refused one is asked for once more.
    boolean mayGetToken = hadTokenRefused && (!followsRefusedToken || awaitsRenewalOf(token));
    if (problem.retryable() || mayGetToken) {
      return problem;
    } else if (hasConnected && problem.body() == null) {
      // No edge has answered. A proxy may give any status while it has no route to one.
      return new Problem(problem.code(), problem.detail(), problem.status(), true, false, null);
    }
    throw new RefusedException(problem);
  }

  /**
   * When a signing key is withdrawn, its tokens are refused before they expire. The application
   * does not know, and hands out the one that it has until it is time for the next.
   */
  private boolean awaitsRenewalOf(Optional<String> token) {
    return hasConnected && expirySecondsOf(token.orElse("")) > Instant.now().getEpochSecond();
  }

  /** It is 0 for anything but a JSON Web Token. */
  private static long expirySecondsOf(String token) {
    String[] parts = token.split("\\.", -1);
    try {
      return parts.length < 2
          ? 0
          : Encoding.JSON.readTree(Base64.getUrlDecoder().decode(parts[1])).path("exp").asLong(0);
    } catch (IllegalArgumentException | JacksonException _) {
      return 0;
    }
  }
}
