package io.tenure.bench.room;

import io.netty.channel.EventLoopGroup;
import io.tenure.bench.check.Ledger;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.drive.CpuMeter;
import io.tenure.bench.drive.Transport;
import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Findings;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import io.tenure.bench.workload.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import tools.jackson.databind.JsonNode;

/**
 * One machine's part of a room: every so-manieth listener and post. The parts take the regions in
 * turn. They share nothing but the time to start, which gives them the room's name and its script.
 */
public final class Wing implements Scenario {
  // The machines' clocks differ, so a post may seem to be heard before it was sent.
  private static final Duration CLOCK_SLACK = Duration.ofSeconds(1);

  private final Settings text;
  private final RoomSettings settings;
  private final Means means;
  private final int index;
  private final int count;
  private final Instant start;
  private final WrongAnswers wrong = new WrongAnswers();

  public Wing(Settings text, Means means, int index, int count, Instant start) {
    this.text = text;
    this.settings = RoomSettings.of(text);
    this.means = means;
    this.index = index;
    this.count = count;
    this.start = start;
  }

  @Override
  public String devOptions() {
    return "";
  }

  @Override
  public Findings play(Site site) throws InterruptedException {
    if (count % site.regions() != 0 || !text.text("kill").equals("none")) {
      throw new IllegalArgumentException(
          "a shared room needs as many parts in each region, and no kill");
    }
    long seed = start.toEpochMilli();
    String room = "chat/bench-" + seed + "-room";
    Order order = Order.of(text, room, site, seed, index, count);
    int threads =
        Math.min(
            means.threads(), Math.ceilDiv(settings.sockets(), settings.socketsPerThread() * count));
    EventLoopGroup loops = Transport.newLoops(threads);
    try (Errands errands = new Errands()) {
      long startNanos =
          System.nanoTime() + Duration.between(means.wallClock().instant(), start).toNanos();
      Script script = new Script(settings, site.regions(), seed, startNanos, CLOCK_SLACK);
      Audience audience = new Audience(order, script, loops, threads, wrong);
      IntUnaryOperator turn = number -> number / count;
      audience.seat(number -> number % count == index, turn, turn);
      CpuMeter self = new CpuMeter(Map.of("", ProcessHandle.current().pid()), System::nanoTime);
      try (Poster poster = new Poster(site, errands, room, wrong)) {
        if (index == 0) {
          fill(poster, script);
        }
        poster.play(script, ordinal -> (ordinal - 1) % count == index);
      }
      Thread.sleep(
          Duration.ofNanos(script.ledger.dueNanos(script.lastOrdinal) - System.nanoTime()));
      return findings(
          text, List.of(audience.report(script.lastOrdinal).put("cores", self.total())), wrong);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private void fill(Poster poster, Script script) {
    try {
      poster.fill(script.payloads, settings.history(), 1);
    } catch (WrongAnswer e) {
      if (System.nanoTime() < script.startNanos) {
        throw e;
      }
      throw new IllegalStateException(
          "the other parts began to post before the room had its history: start later", e);
    }
  }

  /** Adds up what the parts wrote. All must have heard the posts in the same order. */
  public static Findings merge(List<JsonNode> parts) {
    WrongAnswers wrong = new WrongAnswers();
    List<JsonNode> heard = parts.stream().map(part -> part.required("heard")).toList();
    heard.forEach(each -> each.required("wrong").forEach(why -> wrong.add(why.asString())));
    Map<Integer, Integer> ordinalBySeq = new HashMap<>();
    for (JsonNode each : heard) {
      JsonNode ordinals = each.required("ordinalBySeq");
      for (int seq = 1; seq < ordinals.size(); seq++) {
        int ordinal = ordinals.get(seq).intValue();
        if (ordinal != Ledger.UNKNOWN
            && ordinalBySeq.merge(seq, ordinal, (first, _) -> first) != ordinal) {
          wrong.add("the parts disagree on which post is event " + seq);
        }
      }
    }
    Map<String, String> values = new TreeMap<>();
    parts
        .getFirst()
        .required("settings")
        .forEachEntry((key, value) -> values.put(key, value.asString()));
    return findings(new Settings(values), heard, wrong);
  }

  private static Findings findings(Settings text, List<JsonNode> heard, WrongAnswers wrong) {
    RoomReport report = new RoomReport(RoomSettings.of(text));
    heard.forEach(each -> each.required("hearings").forEach(report.hearing::add));
    report.cores(
        Map.of(), heard.stream().mapToDouble(each -> each.path("cores").asDouble(0)).sum());
    Findings findings = new Findings(text, wrong);
    report.addTo(findings);
    if (heard.size() == 1) {
      findings.detail().set("heard", heard.getFirst());
    }
    return findings;
  }
}
