package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.security.certificates.NodeIdentity;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts every refusal, and logs only a few distinct ones a minute. A refused node dials again five
 * times a second, and a stranger must not be able to fill the disk. For the links' thread only.
 */
final class RefusalLog {
  private static final Logger log = LoggerFactory.getLogger(RefusalLog.class);
  private static final long PERIOD_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MOST_LINES_PER_PERIOD = 30;

  private final Tally tally;
  private final Set<String> logged = new HashSet<>();
  private long periodStartNanos = System.nanoTime();

  RefusalLog(Tally tally) {
    this.tally = tally;
  }

  void connectionRefused(SocketAddress peer, String reason) {
    tally.refusedConnections.incrementAndGet();
    Object host = peer instanceof InetSocketAddress inet ? inet.getHostString() : peer;
    warn("Refusing a link with %s: %s".formatted(host, reason));
  }

  void messageRefused(NodeIdentity sender, Message message) {
    tally.refusedMessages.incrementAndGet();
    warn(
        "Dropping a %s from %s, whose certificate and admin token do not allow it"
            .formatted(message.getClass().getSimpleName(), sender));
  }

  private void warn(String line) {
    if (System.nanoTime() - periodStartNanos > PERIOD_NANOS) {
      periodStartNanos = System.nanoTime();
      logged.clear();
    }
    if (logged.size() < MOST_LINES_PER_PERIOD && logged.add(line)) {
      log.warn(line);
    }
  }
}
