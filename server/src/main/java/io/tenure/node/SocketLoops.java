package io.tenure.node;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.tenure.loop.CpuLoad;
import io.tenure.loop.LoopPool;
import io.tenure.net.Sockets;
import io.tenure.runtime.scheduling.HostLoops;
import io.tenure.wire.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that serve calls and sockets. An edge's lanes and a host's loops share one pool, and
 * so one thread unless they are busy. The links are in it too, so that a call wakes no second
 * thread, unless the node has replicas. Their Raft runs on the links' loop, which then has a thread
 * of its own, since users' code must never cost a lead.
 */
final class SocketLoops {
  private static final Logger log = LoggerFactory.getLogger(SocketLoops.class);

  final LoopPool serving;
  final int httpThreads;
  final EventLoopGroup http;
  final EventLoop links;

  SocketLoops(NodeOptions options) {
    if (!Epoll.isAvailable()) {
      log.warn(
          "Running without epoll, so vanished clients and lossy routes are noticed late or never: {}",
          Epoll.unavailabilityCause().toString());
    }
    CpuLoad.watch();
    httpThreads = options.has(Role.EDGE) ? options.edge.threads(options.cores) : 1;
    int hostThreads = options.has(Role.HOST) ? options.hostThreads() : 0;
    // Netty keeps buffers for a thread only if it knows that they will be freed at its end.
    serving =
        HostLoops.newPool(
            "serve", httpThreads + hostThreads + 1, FastThreadLocalThread::runWithFastThreadLocal);
    // Without an edge the port is for health and metrics, and must not set the pace of anything.
    http =
        options.has(Role.EDGE)
            ? Sockets.newLoops(httpThreads, () -> serving)
            : Sockets.newLoops("http", 1);
    boolean hasReplicas = options.has(Role.STORE) || options.has(Role.COORDINATOR);
    links =
        (hasReplicas ? Sockets.newLoops("links", 1) : Sockets.newLoops(1, () -> serving)).next();
  }
}
