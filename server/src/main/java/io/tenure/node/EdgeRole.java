package io.tenure.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.netty.channel.EventLoopGroup;
import io.tenure.edge.Lane;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.http.ConnectionDrainer;
import io.tenure.edge.http.HttpServer;
import io.tenure.edge.http.NodeControls;
import io.tenure.edge.routing.Hints;
import io.tenure.edge.yjs.YjsProtocol;
import io.tenure.gateway.Gateway;
import io.tenure.loop.Senders;
import io.tenure.net.NettyLoop;
import io.tenure.wire.Address;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** The edge role: one {@link Lane} on each loop of the HTTP port. */
final class EdgeRole {
  /** About a tenth of the heap, once the edge has seen so many names. */
  private static final long HINTS = Math.min(6_000_000, Runtime.getRuntime().maxMemory() / 660);

  private final Map<Executor, Lane> lanes = new ConcurrentHashMap<>();
  private final ConnectionDrainer drainer;
  private final Counter refusals;

  EdgeRole(SocketLoops sockets, Wiring wiring, InetSocketAddress http, NodeControls node) {
    refusals = wiring.meters.counter(Lane.SHED_METER);
    EventLoopGroup loops = sockets.http;
    var hints = new Hints(HINTS, new SecureRandom().nextLong());
    var budgets = Budgets.ofHeap();
    wiring.memory.count(budgets.fetches()::heldBytes);
    for (int i = 0; i < sockets.httpThreads; i++) {
      var loop = NettyLoop.of(loops.next());
      Address address = Address.edgeLane(wiring.self.getId(), i);
      Lane lane = wiring.start(address, loop, context -> new Lane(context, hints, budgets));
      lanes.put(loop.events(), lane);
      loop.allowPauses(
          lane::patienceNanos,
          sockets.httpThreads,
          () -> isAtSite(wiring) ? Senders.CLIENTS_OF_A_SITE : Senders.CLIENTS);
    }
    startGateway(wiring, NettyLoop.of(sockets.links), sockets.isOnlyAnEdge);
    drainer = HttpServer.start(http, loops, lanes, budgets, YjsProtocol::new, node, wiring.meters);
  }

  /** On the links' loop, what it passes on changes no thread, and waits for no client's socket. */
  static void startGateway(Wiring wiring, NettyLoop links, boolean isOnlyAnEdge) {
    Gateway gateway = wiring.start(Address.gateway(wiring.self.getId()), links, Gateway::new);
    if (isOnlyAnEdge) {
      links.allowPauses(
          () -> Math.max(wiring.transport.patienceNanos(), gateway.patienceNanos()),
          /* sharers= */ 1,
          () -> isAtSite(wiring) ? Senders.GATHERERS : Senders.PEERS);
    }
  }

  private static boolean isAtSite(Wiring wiring) {
    return wiring.layout().isAtSite(wiring.self.getId());
  }

  /**
   * Serves on for its notice, then sends its clients away. The result says whether all have gone.
   * Calls that are still open when its patience has passed too are answered with an error.
   */
  BooleanSupplier leave(Duration notice, Duration patience) {
    lanes.forEach(
        (loop, lane) ->
            CompletableFuture.delayedExecutor(notice.plus(patience).toMillis(), MILLISECONDS, loop)
                .execute(lane::giveUpCalls));
    CompletableFuture.delayedExecutor(notice.toMillis(), MILLISECONDS).execute(drainer::begin);
    CompletableFuture.delayedExecutor(notice.plus(patience).toMillis(), MILLISECONDS)
        .execute(drainer::breakOffBodies);
    return drainer::isOver;
  }

  long refusedCalls() {
    return (long) refusals.count();
  }
}
