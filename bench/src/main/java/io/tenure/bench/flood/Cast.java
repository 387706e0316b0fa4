package io.tenure.bench.flood;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tenure.bench.drive.Transport;
import io.tenure.bench.flood.Clients.Aim;
import io.tenure.bench.flood.Crowd.Manners;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;

/** All the clients of a flood, as the run's own thread sees them. */
final class Cast implements AutoCloseable {
  private static final int QUIET_CONNECTIONS = 400;
  private static final long NOTICE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long POLL_MILLIS = 50;
  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(60);

  enum Role {
    HOGS,
    LIGHT_OVER_HTTP,
    LIGHT_OVER_SOCKET,
    /** Bystanders on the host of a flooded object. */
    NEIGHBOURS,
    STRANGERS
  }

  private record Member(Role role, Clients clients, double rate) {}

  private final FloodSettings settings;
  private final Site site;
  private final Scenario.Means means;
  private final WrongAnswers wrong;
  private final SplittableRandom random;
  private final EventLoopGroup hogLoops;
  // A loop of their own, so that the hogs' work in this process is not part of their waits.
  private final EventLoopGroup quietLoop = Transport.newLoops(1);
  private final List<Member> members = new ArrayList<>();

  Cast(FloodSettings settings, Site site, Scenario.Means means, WrongAnswers wrong) {
    this.settings = settings;
    this.site = site;
    this.means = means;
    this.wrong = wrong;
    random = new SplittableRandom(means.seed());
    hogLoops = Transport.newLoops(means.threads());
  }

  void addHogs(List<Target> targets) {
    Aim aim = new Aim(targets, settings.socketShare(), settings.remoteShare());
    for (int lane = 0; lane < means.threads(); lane++) {
      Clients clients = clients(hogLoops.next(), settings.attempts(), aim);
      clients.withConnections(
          Math.ceilDiv(settings.connections(), means.threads() * site.regions()));
      for (int socket = lane; socket < settings.sockets(); socket += means.threads()) {
        clients.withSocket(targets.get(socket % targets.size()), settings.window());
      }
      members.add(new Member(Role.HOGS, clients, 0));
    }
  }

  void addLightClients(Target target) {
    Clients http = clients(quietLoop.next(), 1, new Aim(List.of(target), 0, 0));
    Clients socket = clients(quietLoop.next(), 1, new Aim(List.of(target), 1, 0));
    double rate = settings.lightRate() / 2;
    members.add(
        new Member(Role.LIGHT_OVER_HTTP, http.withConnections(settings.lightClients() / 2), rate));
    for (int client = 0; client < settings.lightClients() / 2; client++) {
      socket.withSocket(target, settings.window());
    }
    members.add(new Member(Role.LIGHT_OVER_SOCKET, socket, rate));
  }

  void addBystanders(Role role, List<Target> targets) {
    Clients clients = clients(quietLoop.next(), settings.attempts(), new Aim(targets, 0, 0));
    double rate = settings.bystanderRate() * targets.size() / settings.bystanders();
    members.add(new Member(role, clients.withConnections(QUIET_CONNECTIONS), rate));
  }

  private Clients clients(EventLoop loop, int attempts, Aim aim) {
    Manners manners = new Manners(attempts, settings.patienceNanos());
    return new Clients(
        new Crowd(site, loop, manners, wrong, means.wallClock(), random.split()), aim);
  }

  void connect() throws InterruptedException {
    members.forEach(member -> member.clients().crowd.loop.execute(member.clients()::open));
    awaitAll(Clients::areReady, "some connections could not be opened");
  }

  /** Begins a round, in which the hogs offer so much each second, and returns its start. */
  long begin(int seconds, IntToDoubleFunction hogRate) {
    long startNanos = nowNanos() + NOTICE_NANOS;
    for (Member member : members) {
      IntToDoubleFunction rate =
          member.role() == Role.HOGS
              ? second -> hogRate.applyAsDouble(second) / means.threads()
              : _ -> member.rate();
      Score score = new Score(startNanos, seconds);
      member.clients().crowd.loop.execute(() -> member.clients().play(score, rate));
    }
    return startNanos;
  }

  /** Waits until every write of the round has been acknowledged or given up. */
  Map<Role, Score> finish() throws InterruptedException {
    awaitAll(Clients::areDone, "some calls got no answer at all");
    Map<Role, Score> scores = new EnumMap<>(Role.class);
    for (Member member : members) {
      Score own = member.clients().score();
      scores.computeIfAbsent(member.role(), _ -> new Score(own.startNanos, own.seconds)).add(own);
    }
    return scores;
  }

  long nowNanos() {
    return quietLoop.ticker().nanoTime();
  }

  private void awaitAll(Predicate<Clients> condition, String failure) throws InterruptedException {
    long giveUpNanos = nowNanos() + LONGEST_WAIT_NANOS;
    for (Member member : members) {
      Clients clients = member.clients();
      while (!CompletableFuture.supplyAsync(() -> condition.test(clients), clients.crowd.loop)
          .join()) {
        if (nowNanos() > giveUpNanos) {
          throw new IllegalStateException(failure + " within a minute");
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
  }

  @Override
  public void close() {
    hogLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    quietLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
