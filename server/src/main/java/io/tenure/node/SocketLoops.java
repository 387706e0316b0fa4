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
  final LoopPool machines;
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
    // Netty keeps buffers for a thread only if it knows that they will be freed at its end.
    serving =
        HostLoops.newPool(
            "serve",
            Runtime.getRuntime().availableProcessors(),
            FastThreadLocalThread::runWithFastThreadLocal);
    http = newLoops("http", httpThreads, options.has(Role.EDGE));
    boolean all = !Boolean.getBoolean("apart");
    machines = all ? serving : new LoopPool("machine", 8);
    links = newLoops("links", 1, all).next();
  }

  private EventLoopGroup newLoops(String name, int count, boolean isShared) {
    return isShared && Epoll.isAvailable()
        ? Sockets.newLoops(count, () -> serving)
        : Sockets.newLoops(name, count);
  }
}
