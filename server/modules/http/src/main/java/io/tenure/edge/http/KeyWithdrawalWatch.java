package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenVerifier;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Ends the sessions of one loop's sockets when the key that signed their tokens is withdrawn.
 * Whoever has stolen a key signs tokens that never expire, so expiry alone would not do.
 */
final class KeyWithdrawalWatch {
  private final TokenVerifier tokens;
  private final Set<SocketSession> sessions = new HashSet<>();
  private SigningKeys checkedAgainst;

  KeyWithdrawalWatch(TokenVerifier tokens, EventLoop loop) {
    this.tokens = tokens;
    loop.scheduleWithFixedDelay(this::check, 1, 1, SECONDS);
  }

  /** The key may have been withdrawn while the socket was joining, so it is checked now too. */
  void add(SocketSession session) {
    sessions.add(session);
    session.expireUnlessSignedBy(tokens.keys());
  }

  void remove(SocketSession session) {
    sessions.remove(session);
  }

  private void check() {
    SigningKeys keys = tokens.keys();
    if (!keys.equals(checkedAgainst)) {
      checkedAgainst = keys;
      List.copyOf(sessions).forEach(session -> session.expireUnlessSignedBy(keys));
    }
  }
}
