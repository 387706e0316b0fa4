package io.tenure.coordinator;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.shares.SharePlanner;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Report;
import io.tenure.wire.ShareReport;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.SharesOfShard;
import io.tenure.wire.SurveyRequest;
import io.tenure.wire.TransferOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shards of a {@link Fleet}, reduced to their share tables and to what each has of every home's
 * shares. A transfer commits a second after its order, and its verdict arrives a second later.
 */
final class ModelShards {
  /** One home's names in one share. */
  record Part(int home, int share) {}

  ToDoubleFunction<Part> bytes = _ -> 0;
  ToDoubleFunction<Part> calls = _ -> 0;

  /** Calls on top of the others. These objects' home is the one with the lowest id. */
  final Map<String, Double> hotObjects = new TreeMap<>();

  BooleanSupplier aborts = () -> false;
  IntPredicate isSilent = _ -> false;
  int partsMoved;

  /** How long a survey takes at leisure, for each shard. An urgent one is sixteen times as fast. */
  ToDoubleFunction<Group> surveySeconds = _ -> 0;

  /** For all shards together. */
  int secondsOfUrgentReading;

  private record Reading(long survey, double totalBytes, double secondsLeft) {}

  private final Map<Integer, Reading> readings = new HashMap<>();

  private final Map<Integer, ShareTable> tables = new HashMap<>();
  private final TreeMap<Integer, Set<Part>> parts = new TreeMap<>();
  private final Map<Integer, Long> lastEnded = new HashMap<>();
  private final List<Runnable> verdicts = new ArrayList<>();

  /** The model remembers these itself, since the planner writes a retired shard's entry anew. */
  private final Set<Integer> everFounded = new HashSet<>();

  static ClusterMap numbered(ClusterMap next) {
    return next.toBuilder().setVersion(next.getVersion() + 1).build();
  }

  double bytesOf(Group shard) {
    return partsOf(shard).stream().mapToDouble(bytes).sum();
  }

  double callsOf(Group shard) {
    return partsOf(shard).stream().mapToDouble(calls).sum()
        + hotObjectsOf(shard).mapToDouble(hotObjects::get).sum();
  }

  private Stream<String> hotObjectsOf(Group shard) {
    Set<Part> own = partsOf(shard);
    return hotObjects.keySet().stream()
        .filter(object -> own.contains(new Part(parts.firstKey(), Shares.of(object))));
  }

  private Set<Part> partsOf(Group shard) {
    return parts.computeIfAbsent(
        shard.getId(),
        id ->
            IntStream.range(0, Shares.COUNT)
                .mapToObj(share -> new Part(id, share))
                .collect(toCollection(HashSet::new)));
  }

  private ShareTable tableOf(int shard) {
    return tables.getOrDefault(shard, ShareTable.getDefaultInstance());
  }

  void carryOutOrders(Layout layout) {
    verdicts.forEach(Runnable::run);
    verdicts.clear();
    List<Integer> involved = new ArrayList<>();
    for (Group shard : layout.groups(Group.Kind.SHARD)) {
      if (shard.getFounded()) {
        everFounded.add(shard.getId());
      }
      TransferOrder order = shard.getTransfer();
      if (shard.hasTransfer()) {
        involved.addAll(List.of(shard.getId(), order.getToShard()));
      }
      if (order.getId() > lastEnded.getOrDefault(shard.getId(), 0L)) {
        verdicts.add(() -> lastEnded.put(shard.getId(), order.getId()));
        if (!aborts.getAsBoolean()) {
          commit(shard, layout.group(order.getToShard()), ShareTables.bits(order.getShares()));
        }
      }
    }
    assertThat(involved).as("one transfer at a time for each shard").doesNotHaveDuplicates();
    assertThat(involved.size() / 2)
        .as("the budget")
        .isLessThanOrEqualTo(Math.max(3, (layout.map().getNodesCount() - 3) / 4));
    layout.map().getRetiredShardsList().stream()
        .filter(shard -> shard.getFounded() || everFounded.contains(shard.getId()))
        .forEach(shard -> assertThat(partsOf(shard)).isEmpty());
  }

  private void commit(Group source, Group target, BitSet shares) {
    int from = source.getId();
    int to = target.getId();
    List<SharesOfShard> lineage = ShareTables.lineageOf(from, tableOf(from), shares);
    assertThat(target.getHome()).isEqualTo(source.getHome());
    assertThat(target.getFounded()).as("an unfounded shard retires unemptied").isTrue();
    assertThat(ShareTables.mayAccept(to, tableOf(to), lineage)).isTrue();
    List<Part> moved = partsOf(source).stream().filter(it -> shares.get(it.share())).toList();
    moved.forEach(partsOf(source)::remove);
    partsOf(target).addAll(moved);
    partsMoved += moved.size();
    List.of(from, to).forEach(readings::remove);
    tables.put(from, ShareTables.afterDeparture(tableOf(from), to, shares));
    verdicts.add(() -> tables.put(to, ShareTables.afterArrival(to, tableOf(to), lineage)));
  }

  void addTo(Report.Builder report, Layout layout, SharePlanner planner) {
    report.setMapVersion(layout.map().getVersion());
    for (Report.Led.Builder led : report.getLedBuilderList()) {
      int shard = led.getGroup();
      if (layout.isShard(shard) && !isSilent.test(shard)) {
        ShareReport.Builder shares =
            led.getSharesBuilder()
                .setRevision(tableOf(shard).getRevision())
                .addAllGone(tableOf(shard).getGoneList())
                .setLastEndedOrder(lastEnded.getOrDefault(shard, 0L));
        for (SurveyRequest request :
            planner.surveysFor(Report.newBuilder().addLed(led).build(), layout)) {
          Reading reading = readForASecond(layout.group(shard), request);
          if (reading.secondsLeft() <= 0) {
            shares
                .getSizesBuilder()
                .setSurvey(reading.survey())
                .setTotalBytes((long) reading.totalBytes());
          }
        }
      }
    }
    for (int shard : report.getTrafficMap().keySet()) {
      for (String object : hotObjectsOf(layout.group(shard)).toList()) {
        report
            .getVitalsBuilder()
            .getTrafficBuilder()
            .addHotObjectsBuilder()
            .setName(object)
            .setPerSecond(hotObjects.get(object).floatValue());
      }
    }
  }

  /** Its new leader begins the survey afresh. */
  void changeLeader(int shard) {
    readings.remove(shard);
  }

  private Reading readForASecond(Group shard, SurveyRequest request) {
    Reading before = readings.get(shard.getId());
    if (before == null || before.survey() != request.getSurvey()) {
      before = new Reading(request.getSurvey(), bytesOf(shard), surveySeconds.applyAsDouble(shard));
    }
    secondsOfUrgentReading += request.getIsUrgent() && before.secondsLeft() > 0 ? 1 : 0;
    double secondsLeft = before.secondsLeft() - (request.getIsUrgent() ? 16 : 1);
    readings.put(shard.getId(), new Reading(before.survey(), before.totalBytes(), secondsLeft));
    return readings.get(shard.getId());
  }

  boolean isBeingRead(int shard) {
    return readings.containsKey(shard) && readings.get(shard).secondsLeft() > 0;
  }

  void assertThatTheMapLeadsToEveryPart(Layout layout) {
    parts.forEach(
        (shard, own) ->
            assertThat(own).allMatch(it -> layout.shardOfShare(it.home(), it.share()) == shard));
  }
}
