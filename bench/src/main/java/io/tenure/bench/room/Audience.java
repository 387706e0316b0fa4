package io.tenure.bench.room;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.tenure.bench.drive.Transport;
import io.tenure.bench.scenario.WrongAnswers;
import io.tenure.bench.workload.Settings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A child process full of listeners. It reads a line each for its order, the start and the room's
 * last seq, and answers the first and the last. Its sockets stay open until its input ends.
 */
public final class Audience {
  static final String ANSWER = "audience: ";

  private static final Duration POLL = Duration.ofMillis(200);
  private static final int PATIENT_POLLS = 50;

  private final WrongAnswers wrong;
  private final List<Gallery> galleries = new ArrayList<>();
  private final Script script;

  public static void main(String[] arguments) throws IOException, InterruptedException {
    BufferedReader parent = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Order order = JsonMapper.shared().readValue(parent.readLine(), Order.class);
    RoomSettings settings = RoomSettings.of(new Settings(order.settings()));
    int threads = Math.ceilDiv(settings.sockets(), settings.socketsPerThread() * order.children());
    EventLoopGroup loops = Transport.newLoops(threads);
    System.out.println(ANSWER + "{}");

    long startNanos = Long.parseLong(parent.readLine());
    Script script =
        new Script(settings, order.edges().size(), order.seed(), startNanos, Duration.ZERO);
    Audience audience = new Audience(order, script, loops, threads, new WrongAnswers());
    // Every gallery has all regions, so that what one has seen is demanded of the others.
    int regions = order.edges().size();
    audience.seat(
        number -> number / regions % order.children() == order.child(),
        number -> number / regions / order.children(),
        number -> number / regions);
    String lastSeq = parent.readLine();
    if (lastSeq != null) {
      System.out.println(ANSWER + audience.report(Integer.parseInt(lastSeq)));
      parent.readLine();
    }
  }

  Audience(Order order, Script script, EventLoopGroup loops, int threads, WrongAnswers wrong) {
    this.script = script;
    this.wrong = wrong;
    SplittableRandom random = new SplittableRandom(order.seed() + order.child());
    for (int thread = 0; thread < threads; thread++) {
      galleries.add(new Gallery(order, script, loops.next(), wrong, random.split()));
    }
  }

  /**
   * Seats its own listeners. Each one's {@code turn} picks its gallery, and {@code edgeTurn} its
   * edge.
   */
  void seat(IntPredicate isOwn, IntUnaryOperator turn, IntUnaryOperator edgeTurn) {
    IntStream.range(0, script.settings.sockets())
        .filter(isOwn)
        .forEach(
            number -> {
              Gallery gallery = galleries.get(turn.applyAsInt(number) % galleries.size());
              gallery.loop.execute(() -> gallery.seat(number, edgeTurn.applyAsInt(number)));
            });
  }

  ObjectNode report(int lastSeq) throws InterruptedException {
    long owed = awaitEvents(lastSeq);
    if (owed > 0) {
      wrong.add(owed + " deliveries or histories never came");
    }
    ObjectNode json = JsonMapper.shared().createObjectNode();
    ArrayNode hearings = json.putArray("hearings");
    ask(Audience::hearingOf).forEach(hearings::add);
    ArrayNode ordinals = json.putArray("ordinalBySeq");
    for (int seq = 0; seq <= lastSeq; seq++) {
      ordinals.add(script.ledger.ordinalOf(seq));
    }
    wrong.examples().forEach(json.putArray("wrong")::add);
    return json;
  }

  private static ObjectNode hearingOf(Gallery gallery) {
    ObjectNode json = JsonMapper.shared().createObjectNode();
    gallery.hearing.write(json);
    return json;
  }

  /** Waits for as long as they keep coming, and returns how many are still owed. */
  private long awaitEvents(int lastSeq) throws InterruptedException {
    long owed = Long.MAX_VALUE;
    for (int stillPolls = 0; owed > 0 && stillPolls < PATIENT_POLLS; ) {
      Thread.sleep(POLL);
      long before = owed;
      owed = ask(gallery -> gallery.owed(lastSeq)).stream().mapToLong(each -> each).sum();
      stillPolls = owed == before ? stillPolls + 1 : 0;
    }
    return owed;
  }

  private <T> List<T> ask(Function<Gallery, T> question) {
    return galleries.stream()
        .map(each -> CompletableFuture.supplyAsync(() -> question.apply(each), each.loop).join())
        .toList();
  }
}
