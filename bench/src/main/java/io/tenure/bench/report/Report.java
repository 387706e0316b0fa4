package io.tenure.bench.report;

import io.tenure.bench.workload.Settings;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The outcome of a run, by one generator or by several. */
public record Report(
    Subject subject, List<Generator> generators, Tally tally, Map<Figure, Long> figures) {
  private static final int FORMAT = 2;
  private static final JsonMapper MAPPER = JsonMapper.shared();

  /** What was run. The generators of one run agree on it. */
  public record Subject(
      String workload, Map<String, String> settings, String roundTrips, double measuredSeconds) {
    public Subject at(double rate) {
      Map<String, String> changed = new TreeMap<>(settings);
      changed.put("rate", BigDecimal.valueOf(rate).stripTrailingZeros().toPlainString());
      return new Subject(workload, changed, roundTrips, measuredSeconds);
    }
  }

  /** One generator's part, and the cores that it, and each server it could see, kept busy. */
  public record Generator(
      String part,
      long seed,
      String namePrefix,
      long startedAtMillis,
      double cores,
      Map<String, Double> serverCores) {}

  /** Reads them one at a time: the timelines of hundreds would not fit in memory together. */
  public static Report readAll(List<Path> files) {
    return merge(files.stream().map(Report::read).iterator());
  }

  public static Report merge(List<Report> reports) {
    return merge(reports.iterator());
  }

  private static Report merge(Iterator<Report> reports) {
    Subject subject = null;
    List<Generator> generators = new ArrayList<>();
    Tally tally = new Tally();
    Map<Figure, Long> figures = new TreeMap<>();
    while (reports.hasNext()) {
      Report report = reports.next();
      subject = subject == null ? report.subject() : subject;
      if (!report.subject().equals(subject)) {
        throw new IllegalArgumentException("the reports are of different workloads or settings");
      }
      generators.addAll(report.generators());
      tally.add(report.tally());
      report.figures().forEach((figure, value) -> figures.merge(figure, value, Math::max));
    }
    if (generators.stream().map(Generator::part).distinct().count() < generators.size()) {
      throw new IllegalArgumentException("two of the reports cover the same --part");
    }
    return new Report(subject, generators, tally, figures);
  }

  public Report with(Map<Figure, Long> serversFigures) {
    return new Report(subject, generators, tally, serversFigures);
  }

  /** What the workload asked for, or in a closed loop what its clients got. */
  public double load() {
    return Double.parseDouble(subject.settings().get("clients")) > 0
        ? achievedRate()
        : Double.parseDouble(subject.settings().get("rate"));
  }

  /** How many parts of the workload the generators did not cover, if all parts are equal. */
  public int missingParts() {
    String part = generators.getFirst().part();
    return Integer.parseInt(part.substring(part.indexOf('/') + 1)) - generators.size();
  }

  public boolean isScored() {
    return tally.wrongAnswers() == 0;
  }

  public double successPercent() {
    long requests = tally.get(Count.REQUESTS);
    return requests == 0 ? 100 : 100.0 * (requests - tally.get(Count.FAILED)) / requests;
  }

  public double perSecond(long count) {
    return count / subject.measuredSeconds();
  }

  public double achievedRate() {
    return perSecond(tally.get(Count.ANSWERED_IN_TIME));
  }

  /** The ten measured seconds in a row in which warm writes had the highest p99. */
  public Timeline.Window worstTenSeconds() {
    double warmUpSeconds = new Settings(subject.settings()).duration("warm-up").toMillis() / 1e3;
    int end = (int) Math.ceil(warmUpSeconds + subject.measuredSeconds());
    return tally.timeline().worst((int) Math.ceil(warmUpSeconds), end, 10);
  }

  /** By node. Generators on one machine all see the same servers, which must count once. */
  public Map<String, Double> serverCores() {
    Map<String, Double> cores = new TreeMap<>();
    for (Generator generator : generators) {
      generator.serverCores().forEach((node, used) -> cores.merge(node, used, Math::max));
    }
    return cores;
  }

  public double totalServerCores() {
    return serverCores().values().stream().mapToDouble(cores -> cores).sum();
  }

  public double serverMicrosPerRequest() {
    return totalServerCores() * 1e6 / achievedRate();
  }

  public double generatorCores() {
    return generators.stream().mapToDouble(Generator::cores).sum();
  }

  public void write(Path file) {
    ObjectNode json = MAPPER.createObjectNode().put("format", FORMAT).put("scored", isScored());
    json.put("achievedRate", achievedRate()).put("successPercent", successPercent());
    if (!serverCores().isEmpty()) {
      json.put("serverCores", totalServerCores());
      json.put("serverMicrosPerRequest", serverMicrosPerRequest());
    }
    json.put("generatorCores", generatorCores());
    json.set("worstTenSeconds", MAPPER.valueToTree(worstTenSeconds()));
    json.set("subject", MAPPER.valueToTree(subject));
    json.set("generators", MAPPER.valueToTree(generators));
    json.set("figures", MAPPER.valueToTree(figures));
    tally.write(json);
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(file, json);
  }

  public static Report read(Path file) {
    JsonNode json = MAPPER.readTree(file);
    if (json.path("format").asInt(0) != FORMAT) {
      throw new IllegalArgumentException(file + " is not a report in format " + FORMAT);
    }
    return new Report(
        MAPPER.treeToValue(json.required("subject"), Subject.class),
        List.of(MAPPER.treeToValue(json.required("generators"), Generator[].class)),
        Tally.read(json),
        MAPPER.treeToValue(
            json.required("figures"), new TypeReference<TreeMap<Figure, Long>>() {}));
  }
}
