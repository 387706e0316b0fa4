package io.tenure.net;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Looks host names up on threads of its own.
 *
 * <p>Netty's default does it on the event loop that dials. A name server that does not answer,
 * perhaps because it was in the region that has just been lost, would then stop all of the node's
 * links for seconds at every attempt to reach one peer.
 */
final class BackgroundResolver extends AddressResolverGroup<InetSocketAddress> {
  static final BackgroundResolver INSTANCE = new BackgroundResolver();

  private final Executor threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", /* daemon= */ true));

  /** Dials to one name share a lookup, so there is at most one thread for each name. */
  private final Map<String, CompletableFuture<InetAddress>> running = new ConcurrentHashMap<>();

  private BackgroundResolver() {}

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String name, Promise<InetAddress> promise) {
        complete(promise, lookUp(name));
      }

      @Override
      protected void doResolveAll(String name, Promise<List<InetAddress>> promise) {
        complete(promise, lookUp(name).thenApply(List::of));
      }
    }.asAddressResolver();
  }

  private CompletableFuture<InetAddress> lookUp(String name) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    var lookup = new CompletableFuture<InetAddress>();
    CompletableFuture<InetAddress> earlier = running.putIfAbsent(name, lookup);
    if (earlier != null) {
      return earlier;
    }
    threads.execute(
        () -> {
          try {
            lookup.complete(InetAddress.getByName(name));
          } catch (UnknownHostException | RuntimeException e) {
            lookup.completeExceptionally(e);
          } finally {
            running.remove(name);
          }
        });
    return lookup;
  }

  private static <T> void complete(Promise<T> promise, CompletableFuture<T> result) {
    result.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            promise.trySuccess(value);
          } else {
            promise.tryFailure(failure);
          }
        });
  }
}
