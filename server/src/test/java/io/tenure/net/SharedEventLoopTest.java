package io.tenure.net;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SharedEventLoopTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final EventLoopGroup group = Sockets.newNappingLoops("test", 3, _ -> 0);
  private final List<SharedEventLoop> loops = new ArrayList<>();

  @BeforeEach
  void findLoops() {
    assumeTrue(Epoll.isAvailable());
    group.forEach(loop -> loops.add((SharedEventLoop) loop));
  }

  @AfterEach
  void stop() {
    group.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
  }

  @Test
  void aGuest_hasItsSocketsTasksAndTimersServedByTheCarriersThread() throws Exception {
    SharedEventLoop guest = loops.get(1);
    try (Socket client = echoOn(guest)) {
      guest.follow(loops::getFirst);
      awaitSharing(guest, true);

      assertEchoes(client, 7);
      var fired = new CompletableFuture<Boolean>();
      guest.schedule(() -> fired.complete(guest.inEventLoop()), 5, MILLISECONDS);
      assertThat(fired.join()).isTrue();

      guest.follow(() -> guest);
      awaitSharing(guest, false);
      assertEchoes(client, 8);
    }
  }

  @Test
  void aCarrierWithoutRest_sendsItsGuestsHome() {
    SharedEventLoop guest = loops.get(1);
    guest.follow(loops::getFirst);
    awaitSharing(guest, true);

    var enough = new CompletableFuture<Void>();
    keepBusy(guest, enough);
    awaitSharing(guest, false);

    enough.complete(null);
    awaitSharing(guest, true);
  }

  @Test
  void whileLoopsKeepChangingThreads_eachRunsOneThingAtATimeAndLosesNothing() throws Exception {
    var random = new SplittableRandom(1);
    var running = new AtomicInteger();
    var overlaps = new AtomicInteger();
    SharedEventLoop watched = loops.get(2);
    Runnable task =
        () -> {
          overlaps.addAndGet(running.getAndIncrement() + (watched.inEventLoop() ? 0 : 1));
          LockSupport.parkNanos(1);
          running.decrementAndGet();
        };
    try (Socket client = echoOn(watched)) {
      for (int round = 0; round < 3000; round++) {
        int number = random.nextInt(1, loops.size());
        SharedEventLoop carrier = loops.get(random.nextInt(number + 1));
        loops.get(number).follow(() -> carrier);
        loops.get(number).execute(() -> {});
        watched.execute(task);
        watched.schedule(task, random.nextInt(100), MICROSECONDS).sync();
        assertEchoes(client, round & 0xff);
      }
    }
    assertThat(overlaps).hasValue(0);
  }

  private static void keepBusy(SharedEventLoop loop, CompletableFuture<Void> enough) {
    if (!enough.isDone()) {
      LockSupport.parkNanos(MICROSECONDS.toNanos(200));
      loop.schedule(() -> keepBusy(loop, enough), 0, SECONDS);
    }
  }

  private void awaitSharing(SharedEventLoop guest, boolean shares) {
    await()
        .atMost(PATIENCE)
        .until(() -> threadOf(guest).equals(threadOf(loops.getFirst())) == shares);
  }

  private static Thread threadOf(SharedEventLoop loop) {
    return CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
  }

  private static void assertEchoes(Socket client, int value) throws IOException {
    client.getOutputStream().write(value);
    assertThat(client.getInputStream().read()).isEqualTo(value);
  }

  private static Socket echoOn(SharedEventLoop loop) throws IOException {
    var echo =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            context.writeAndFlush(bytes);
          }
        };
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(echo);
          }
        };
    Channel listener =
        Sockets.bind(
            new ServerBootstrap().group(loop).childHandler(initializer),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return new Socket(
        InetAddress.getLoopbackAddress(), ((InetSocketAddress) listener.localAddress()).getPort());
  }
}
