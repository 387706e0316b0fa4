package io.tenure.bench.room;

import io.tenure.bench.check.Ledger;
import io.tenure.bench.drive.CpuMeter;
import io.tenure.bench.drive.Footprint;
import io.tenure.bench.drive.Processes;
import io.tenure.bench.room.RoomSettings.Kind;
import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Findings;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import io.tenure.bench.workload.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The script of a room: join, listen, lose the owner or an edge, and weigh the idle sockets. */
public final class Room implements Scenario {
  private static final Duration NOTICE = Duration.ofSeconds(1);

  private final Settings text;
  private final RoomSettings settings;
  private final Means means;
  private final String room;
  private final WrongAnswers wrong = new WrongAnswers();
  private final RoomReport report;
  private final Map<String, Footprint> emptyEdges = new TreeMap<>();
  private Site site;

  public Room(Settings settings, Means means) {
    this.text = settings;
    this.settings = RoomSettings.of(settings);
    this.means = means;
    this.room = "chat/" + means.prefix() + "room";
    this.report = new RoomReport(this.settings);
  }

  @Override
  public String devOptions() {
    return "--jvm-option=" + Footprint.JVM_OPTION;
  }

  @Override
  public Findings play(Site site) throws IOException, InterruptedException {
    this.site = site;
    try (Errands errands = new Errands();
        Audiences audiences = new Audiences(means.root(), orders())) {
      Script script;
      try (Poster poster = new Poster(site, errands, room, wrong)) {
        setUp(poster);
        script =
            new Script(
                settings,
                site.regions(),
                means.seed(),
                System.nanoTime() + NOTICE.toNanos(),
                Duration.ZERO);
        audiences.startAt(script.startNanos);
        poster.play(script, _ -> true);
        for (int phase = 0; phase < settings.phases().size(); phase++) {
          playPhase(phase, script, errands, audiences);
        }
      }
      audiences.finishAt(script.ledger.highestSeq()).forEach(heard -> accept(heard, script.ledger));
      weighEdges();
    }
    Findings findings = new Findings(text, wrong);
    report.addTo(findings);
    return findings;
  }

  private List<Order> orders() {
    int children = Processes.neededFor(settings.sockets());
    return IntStream.range(0, children)
        .mapToObj(child -> Order.of(text, room, site, means.seed(), child, children))
        .toList();
  }

  private void setUp(Poster poster) throws IOException {
    means.log().accept("seed %d; %d listeners".formatted(means.seed(), settings.sockets()));
    poster.fill(Script.payloads(settings, means.seed()), settings.history(), site.regions());
    for (String node : site.edgeNodes()) {
      emptyEdges.put(node, Footprint.of(site.pids().get(node)));
    }
  }

  private void playPhase(int phase, Script script, Errands errands, Audiences audiences)
      throws InterruptedException {
    Kind kind = settings.phases().get(phase).kind();
    sleepUntil(script.phaseStartNanos(phase) - NOTICE.toNanos());
    String victim =
        switch (kind) {
          case OWNER_KILLED -> errands.lease(site.edges().get(Script.HOME), room).owner();
          case EDGE_KILLED -> site.nodeAt(site.edge(Script.HOME, 0));
          case JOINING, STEADY -> null;
        };
    sleepUntil(script.phaseStartNanos(phase));
    if (victim != null) {
      site.kill(victim);
      emptyEdges.remove(victim);
    }
    means.log().accept(RoomReport.label(kind) + (victim == null ? "" : ": " + victim));
    if (kind == Kind.STEADY) {
      CpuMeter servers = new CpuMeter(site.pids(), System::nanoTime);
      CpuMeter listeners = new CpuMeter(audiences.pids(), System::nanoTime);
      sleepUntil(script.phaseStartNanos(phase + 1) - NOTICE.toNanos());
      report.cores(servers.cores(), listeners.total());
    }
  }

  /** Listeners and posters must agree on which post has which seq. */
  private void accept(JsonNode heard, Ledger acknowledged) {
    heard.required("hearings").forEach(report.hearing::add);
    heard.required("wrong").forEach(why -> wrong.add(why.asString()));
    JsonNode ordinals = heard.required("ordinalBySeq");
    for (int seq = 1; seq < ordinals.size(); seq++) {
      int ordinal = ordinals.get(seq).intValue();
      if (ordinal != Ledger.UNKNOWN && ordinal != acknowledged.ordinalOf(seq)) {
        wrong.add("event %d was post %d, which was not acknowledged so".formatted(seq, ordinal));
      }
    }
  }

  private void weighEdges() throws IOException {
    Footprint growth = Footprint.NONE;
    for (Map.Entry<String, Footprint> empty : emptyEdges.entrySet()) {
      growth = growth.plusGrowth(empty.getValue(), Footprint.of(site.pids().get(empty.getKey())));
    }
    if (!emptyEdges.isEmpty()) {
      report.memory(growth);
    }
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(nanos - System.nanoTime()));
  }
}
