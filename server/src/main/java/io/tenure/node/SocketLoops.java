package io.tenure.node;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.tenure.loop.CpuLoad;
import io.tenure.net.Sockets;
import io.tenure.wire.Role;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that serve a node's sockets. A small edge has one for its clients and its links
 * together, so that a call wakes no second thread. Beside other roles the links always have their
 * own, or a flood of requests would hold up Raft and the tenancies.
 */
final class SocketLoops {
  private static final Logger log = LoggerFactory.getLogger(SocketLoops.class);

  final int httpThreads;
  final EventLoopGroup http;
  final EventLoop links;

  private final Map<Executor, LongSupplier> patience = new ConcurrentHashMap<>();

  SocketLoops(NodeOptions options) {
    if (!Epoll.isAvailable()) {
      log.warn(
          "Running without epoll, so vanished clients and lossy routes are noticed late or never: {}",
          Epoll.unavailabilityCause().toString());
    }
    CpuLoad.watch();
    BackgroundThreads.start();
    httpThreads = options.has(Role.EDGE) ? options.edge.threads(options.cores) : 1;
    http = Sockets.newLoopsForClients("http", httpThreads, this::patienceNanosOf);
    boolean isSmallEdge = httpThreads == 1 && options.roles.stream().allMatch(Role.EDGE::equals);
    links =
        (isSmallEdge ? http : Sockets.newNappingLoops("links", 1, this::patienceNanosOf)).next();
  }

  Set<Executor> all() {
    Set<Executor> all = new HashSet<>(Set.of(links));
    http.forEach(all::add);
    return all;
  }

  /** Says how long a busy loop may leave its sockets unread. The last word counts. */
  void allowPauses(EventLoop loop, LongSupplier patienceNanos) {
    patience.put(loop, patienceNanos);
  }

  private long patienceNanosOf(Executor loop) {
    return patience.getOrDefault(loop, () -> 0).getAsLong();
  }
}
