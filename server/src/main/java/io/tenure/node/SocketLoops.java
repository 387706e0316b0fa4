package io.tenure.node;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.tenure.loop.CpuLoad;
import io.tenure.loop.LoopPool;
import io.tenure.loop.Senders;
import io.tenure.loop.TimeSlice;
import io.tenure.net.NettyLoop;
import io.tenure.net.Sockets;
import io.tenure.runtime.scheduling.HostLoops;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The loops that a call passes: an edge's lanes, a host's loops, the links with Raft, and the
 * groups' machines. They share one pool of threads. Users' code can keep only the thread that it
 * runs on, so it never costs a lead.
 */
final class SocketLoops {
  private static final Logger log = LoggerFactory.getLogger(SocketLoops.class);

  /** As long as a loop's turn. */
  private static final Duration SLICE = Duration.ofMillis(1);

  final LoopPool serving;
  final int httpThreads;
  final EventLoopGroup http;
  final EventLoop links;
  final Supplier<Senders> sendersOnLinks = () -> Senders.GATHERERS;

  /** No commit passes the links of such a node, so its {@link EdgeRole} sets their pace. */
  final boolean isOnlyAnEdge;

  SocketLoops(NodeOptions options) {
    if (!Epoll.isAvailable()) {
      log.warn(
          "Running without epoll, so vanished clients and lossy routes are noticed late or never: {}",
          Epoll.unavailabilityCause().toString());
    }
    CpuLoad.watch();
    httpThreads = options.has(Role.EDGE) ? options.edge.threads(options.cores) : 1;
    serving =
        HostLoops.newPool("serve", Runtime.getRuntime().availableProcessors(), SocketLoops::serve);
    // Without an edge the port is for health and metrics, which must answer whatever the load.
    http = newLoops("http", httpThreads, options.has(Role.EDGE));
    links = newLoops("links", 1, /* isShared= */ true).next();
    NettyLoop.of(links).goFirst();
    isOnlyAnEdge = options.roles.stream().allMatch(Role.EDGE::equals);
  }

  private static void serve(Runnable work) {
    TimeSlice.shorten(SLICE);
    // Netty keeps buffers for a thread only if it knows that they will be freed at its end.
    FastThreadLocalThread.runWithFastThreadLocal(work);
  }

  private EventLoopGroup newLoops(String name, int count, boolean isShared) {
    return isShared && Epoll.isAvailable()
        ? Sockets.newLoops(count, () -> serving)
        : Sockets.newLoops(name, count);
  }
}
