package io.tenure.bench.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Everything that a run measures on the clients' side. Tallies add up. */
public final class Tally {
  private static final int EXAMPLES = 10;

  private final Map<Kind, Waits> absolute = new EnumMap<>(Kind.class);
  private final Map<Kind, Waits> excess = new EnumMap<>(Kind.class);
  private final long[] counts = new long[Count.values().length];
  private final Waits lateness = new Waits(3);
  private final Map<String, Aftermath> aftermaths = new LinkedHashMap<>();
  private final Failures failures = new Failures();
  private final Timeline timeline = new Timeline();
  private final List<String> wrongExamples = new ArrayList<>();
  private long wrongAnswers;

  public Tally() {
    for (Kind kind : Kind.values()) {
      absolute.put(kind, new Waits(3));
      excess.put(kind, new Waits(3));
    }
  }

  public void waited(Kind kind, long waitNanos, long floorNanos) {
    absolute(kind).record(waitNanos);
    excess(kind).record(waitNanos - floorNanos);
    // A read of a new name creates nothing, and so need not go as far as the home.
    add(Count.BELOW_FLOOR, waitNanos < floorNanos && kind != Kind.COLD_READ ? 1 : 0);
  }

  public void failed(Kind kind) {
    absolute(kind).fail();
    excess(kind).fail();
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box every count.
  public void add(Count count, long amount) {
    counts[count.ordinal()] += amount;
  }

  @SuppressWarnings("EnumOrdinal")
  public long get(Count count) {
    return counts[count.ordinal()];
  }

  public void wrong(String description) {
    wrongAnswers++;
    addExample(description);
  }

  private void addExample(String description) {
    if (wrongExamples.size() < EXAMPLES) {
      wrongExamples.add(description);
    }
  }

  public long wrongAnswers() {
    return wrongAnswers;
  }

  public List<String> wrongExamples() {
    return wrongExamples;
  }

  public Waits absolute(Kind kind) {
    return absolute.get(kind);
  }

  /** Each wait less its own floor. */
  public Waits excess(Kind kind) {
    return excess.get(kind);
  }

  /** How long after it was due the generator got round to each request. */
  public Waits lateness() {
    return lateness;
  }

  public Aftermath aftermath(String fault) {
    return aftermaths.computeIfAbsent(fault, _ -> new Aftermath());
  }

  /** By fault, in their order. */
  public boolean hasFaults() {
    return !aftermaths.isEmpty();
  }

  Map<String, Aftermath> aftermaths() {
    return aftermaths;
  }

  public Failures failures() {
    return failures;
  }

  public Timeline timeline() {
    return timeline;
  }

  public void add(Tally other) {
    for (Kind kind : Kind.values()) {
      absolute(kind).add(other.absolute(kind));
      excess(kind).add(other.excess(kind));
    }
    for (Count count : Count.values()) {
      add(count, other.get(count));
    }
    lateness.add(other.lateness);
    other.aftermaths.forEach((fault, aftermath) -> aftermath(fault).add(aftermath));
    failures.add(other.failures);
    timeline.add(other.timeline);
    wrongAnswers += other.wrongAnswers;
    other.wrongExamples.forEach(this::addExample);
  }

  static Tally read(JsonNode json) {
    Tally tally = new Tally();
    for (Kind kind : Kind.values()) {
      JsonNode waits = json.required("waits").required(kind.key);
      tally.absolute(kind).add(waits.required("absolute"));
      tally.excess(kind).add(waits.required("excess"));
    }
    for (Count count : Count.values()) {
      tally.add(count, json.required("counts").path(count.key).asLong(0));
    }
    tally.lateness.add(json.required("lateness"));
    json.path("faults").forEachEntry((fault, aftermath) -> tally.aftermath(fault).add(aftermath));
    tally.failures.add(json.path("failures"));
    tally.timeline.add(json.required("timeline"));
    tally.wrongAnswers = json.required("wrongAnswers").longValue();
    json.required("wrongExamples").forEach(example -> tally.addExample(example.asString()));
    return tally;
  }

  void write(ObjectNode json) {
    json.put("wrongAnswers", wrongAnswers);
    wrongExamples.forEach(json.putArray("wrongExamples")::add);
    for (Count count : Count.values()) {
      json.withObjectProperty("counts").put(count.key, get(count));
    }
    for (Kind kind : Kind.values()) {
      ObjectNode waits = json.withObjectProperty("waits").putObject(kind.key);
      absolute(kind).write(waits.putObject("absolute"));
      excess(kind).write(waits.putObject("excess"));
    }
    lateness.write(json.putObject("lateness"));
    ObjectNode faults = json.putObject("faults");
    aftermaths.forEach((fault, aftermath) -> aftermath.write(faults.putObject(fault)));
    failures.write(json.putArray("failures"));
    timeline.write(json.putArray("timeline"));
  }
}
