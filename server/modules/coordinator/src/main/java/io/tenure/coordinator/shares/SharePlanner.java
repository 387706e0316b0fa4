package io.tenure.coordinator.shares;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.tenure.cluster.Layout;
import io.tenure.cluster.Pool;
import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.purges.Purges;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import io.tenure.wire.ShardLoad;
import io.tenure.wire.ShareReport;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.SurveyRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Puts orders for transfers into the map, and copies their outcomes from the shards' reports.
 *
 * <p>A shard is in one transfer at a time, and only a few run in the whole cluster. An operator's
 * wish comes first, then the emptying of a shard that retires, and then levelling. The shards' own
 * logs decide who has a share, so a wrong or repeated order costs only time.
 */
public final class SharePlanner {
  private static final int TRANSFERS_IN_A_SMALL_CLUSTER = 3;
  private static final int STORES_PER_TRANSFER = 4;
  private static final long SAMPLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long REST_AFTER_ABORT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final class Region {
    final RegionLoads loads;
    final ShareLeveller leveller;
    final OrderLimits limits;

    /** Nothing needed levelling at the last look, and no figure has changed since. */
    boolean isAtRest;

    Region(long nowNanos) {
      this.loads = new RegionLoads(nowNanos);
      this.leveller = new ShareLeveller(loads, nowNanos);
      this.limits = new OrderLimits(loads);
    }
  }

  public final TransferWishes wishes = new TransferWishes();
  private final Retirement retirement;
  private final Announcements openings = new Announcements(Duration.ZERO);
  private final Map<Pool, Region> regions = new TreeMap<>();
  private final Map<Integer, Long> abortedNanos = new HashMap<>();
  private long sampledNanos;

  public SharePlanner(int shardsPerStore) {
    this.retirement = new Retirement(shardsPerStore);
  }

  /**
   * Changes the map, which is being planned from the present one.
   *
   * @param sound the groups whose members all vote, are alive and have caught up
   * @param mayLevel false while more stores may be about to arrive
   */
  public void plan(
      ClusterMap.Builder map, Layout present, Census census, Set<Integer> sound, boolean mayLevel) {
    if (!Generations.awaitsRestore(present.map())) {
      new Round(map, present, census).plan(sound, mayLevel);
    }
  }

  /** What to ask of a node that has just reported. */
  public List<SurveyRequest> surveysFor(Report report, Layout layout) {
    List<SurveyRequest> requests = new ArrayList<>();
    for (Report.Led led : report.getLedList()) {
      Region region = regions.get(layout.poolOf(led.getGroup()));
      long survey = region == null || !led.hasShares() ? 0 : region.loads.surveys.number();
      if (survey != 0 && survey != led.getShares().getSizes().getSurvey()) {
        SurveyRequest.Builder request = SurveyRequest.newBuilder().setShard(led.getGroup());
        requests.add(
            request.setSurvey(survey).setIsUrgent(region.loads.surveys.isUrgent()).build());
      }
    }
    return requests;
  }

  /** The estimates, for operators. */
  public List<ShardLoad> loads(Layout layout) {
    List<ShardLoad> loads = new ArrayList<>();
    for (Group shard : layout.groups(Group.Kind.SHARD)) {
      Region region = regions.get(Pool.of(shard));
      Holding holding = region == null ? null : region.loads.of(shard.getId());
      if (holding != null) {
        ShardLoad.Builder load = ShardLoad.newBuilder().setShard(shard.getId());
        if (region.loads.isMeasured(shard.getId())) {
          load.setBytes(Math.round(Holding.sum(holding.bytes)));
        }
        loads.add(load.setCallsPerSecond((int) Math.round(holding.calls())).build());
      }
    }
    return loads;
  }

  /** One look at the map and the reports. */
  private final class Round {
    private final ClusterMap.Builder map;
    private final Layout layout;
    private final Census census;
    private final long nowNanos;
    private final Map<Integer, Group.Builder> shards = new TreeMap<>();
    private final Map<Integer, ShareReport> reports = new HashMap<>();

    /** The shards that could begin a transfer now. */
    private final Set<Integer> free = new HashSet<>();

    private long budget;

    Round(ClusterMap.Builder map, Layout layout, Census census) {
      this.map = map;
      this.layout = layout;
      this.census = census;
      this.nowNanos = census.nowNanos();
      map.getGroupsBuilderList().stream()
          .filter(group -> layout.isShard(group.getId()))
          .forEach(shard -> shards.put(shard.getId(), shard));
      freshReports()
          .flatMap(report -> report.getLedList().stream())
          .filter(led -> led.hasShares() && shards.containsKey(led.getGroup()))
          .forEach(led -> reports.merge(led.getGroup(), led.getShares(), Round::later));
    }

    private Stream<Report> freshReports() {
      return census.reports().stream().filter(it -> census.isAlive(it.getNode().getId()));
    }

    /** A deposed leader may report too. In doubt, the shard is taken to be busy. */
    private static ShareReport later(ShareReport one, ShareReport other) {
      return Collections.max(
          List.of(one, other),
          comparingLong(ShareReport::getRevision)
              .thenComparingLong(ShareReport::getLastEndedOrder)
              .thenComparing(ShareReport::getIsBusy));
    }

    void plan(Set<Integer> sound, boolean mayLevel) {
      Set<Integer> idle = idleShards();
      reports.forEach((shard, report) -> copyOutcome(shards.get(shard), report));
      findFree(idle, sound);
      estimate();
      long stores =
          layout.map().getNodesList().stream()
              .filter(node -> node.getRolesList().contains(Role.STORE))
              .count();
      // An order whose source has no leader copies nothing, and must not hold up the others.
      budget =
          Math.max(TRANSFERS_IN_A_SMALL_CLUSTER, stores / STORES_PER_TRANSFER)
              - reports.keySet().stream().filter(it -> shards.get(it).hasTransfer()).count();
      if (Purges.forbidTransfers(map, layout.map())) {
        budget = 0;
      }
      for (Transfer wished : wishes.standing(layout, nowNanos)) {
        order(wished);
        free.removeAll(List.of(wished.from(), wished.to()));
      }
      shards.values().stream()
          .collect(groupingBy(Pool::of, TreeMap::new, toList()))
          .forEach((region, there) -> planRegion(region, there, mayLevel));
      idle.removeIf(shard -> reports.get(shard).getHoldsSnapshot());
      retirement.removeEmpty(map, idle, layout, census);
    }

    /** Those that are in no transfer, and whose tables the present map has right. */
    private Set<Integer> idleShards() {
      Set<Integer> idle = new HashSet<>();
      reports.forEach(
          (shard, report) -> {
            long mapped = layout.group(shard).getShareTable().getRevision();
            if (!report.getIsBusy() && report.getRevision() == mapped) {
              idle.add(shard);
            }
          });
      for (Group.Builder shard : shards.values()) {
        if (shard.hasTransfer()) {
          idle.removeAll(List.of(shard.getId(), shard.getTransfer().getToShard()));
        }
      }
      return idle;
    }

    private void copyOutcome(Group.Builder shard, ShareReport report) {
      if (report.getRevision() > shard.getShareTable().getRevision()) {
        shard.setShareTable(
            ShareTable.newBuilder()
                .setRevision(report.getRevision())
                .addAllGone(report.getGoneList()));
      } else if (shard.hasTransfer() && report.getLastEndedOrder() >= shard.getTransfer().getId()) {
        BitSet moved = ShareTables.bits(shard.getTransfer().getShares());
        moved.andNot(ShareTables.kept(shard.getShareTable()));
        if (moved.isEmpty()) {
          abortedNanos.put(shard.getId(), nowNanos);
          regionNamed(Pool.of(shard)).limits.aborted(shard.getId(), nowNanos);
        }
        // The order stands until the map also shows that the target has the shares.
        moved.andNot(
            ShareTables.kept(layout.group(shard.getTransfer().getToShard()).getShareTable()));
        if (moved.isEmpty()) {
          shard.clearTransfer();
        }
      }
    }

    /** No share goes to a shard that some edge has not heard of, so no call waits for a map. */
    private void findFree(Set<Integer> idle, Set<Integer> sound) {
      Set<Integer> open =
          layout.groups(Group.Kind.SHARD).stream()
              .filter(shard -> shard.getFounded() && shard.getHostsCount() > 0)
              .map(Group::getId)
              .collect(toSet());
      abortedNanos.values().removeIf(sinceNanos -> nowNanos - sinceNanos > REST_AFTER_ABORT_NANOS);
      free.addAll(openings.known(open, map.getVersion(), census));
      free.retainAll(idle);
      free.retainAll(sound);
      free.removeAll(abortedNanos.keySet());
      free.removeIf(shard -> !shards.get(shard).getLeaving().isEmpty());
    }

    private Region regionNamed(Pool name) {
      if (regions.isEmpty()) {
        sampledNanos = nowNanos;
      }
      return regions.computeIfAbsent(name, _ -> new Region(nowNanos));
    }

    private void estimate() {
      Stream.concat(
              layout.groups(Group.Kind.SHARD).stream(),
              layout.map().getRetiredShardsList().stream())
          .collect(groupingBy(Pool::of))
          .forEach(
              (name, there) -> {
                RegionLoads loads = regionNamed(name).loads;
                loads.follow(there, layout, nowNanos);
                boolean isShrinking =
                    there.stream().anyMatch(it -> it.getIsRetiring() && layout.isShard(it.getId()));
                loads.survey(reports, isShrinking, nowNanos);
              });
      if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
        sampledNanos = nowNanos;
        Map<Integer, List<Report>> hostsByShard = new HashMap<>();
        for (Report host : freshReports().toList()) {
          for (int shard : host.getTrafficMap().keySet()) {
            hostsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(host);
          }
        }
        double refusedPerSecond =
            freshReports()
                .mapToDouble(it -> it.getVitals().getTraffic().getRefusedPerSecond())
                .filter(it -> it > 0)
                .sum();
        for (Region region : regions.values()) {
          region.loads.sampleCalls(hostsByShard, refusedPerSecond, nowNanos);
          region.isAtRest = false;
        }
      }
    }

    private void planRegion(Pool name, List<Group.Builder> there, boolean mayLevel) {
      Region region = regions.get(name);
      retirement.mark(name.home(), there, layout, nowNanos);
      region.limits.forgetOldAborts(nowNanos);
      List<Integer> staying =
          there.stream().filter(it -> !it.getIsRetiring()).map(Group.Builder::getId).toList();
      List<Integer> retiring =
          there.stream().filter(Group.Builder::getIsRetiring).map(Group.Builder::getId).toList();
      // A transfer would make its shards begin a survey again, and without one, orders stay small.
      boolean awaitsFirstSurvey =
          region.loads.surveys.isUnderWay()
              && retiring.stream().noneMatch(region.loads::isMeasured);
      if (!retiring.isEmpty()
          && retirement.hasStoppedShrinking(name.home(), nowNanos)
          && !awaitsFirstSurvey) {
        new Emptying(retiring, staying, region.loads, region.limits, layout)
            .plan(shard -> budget > 0 && free.contains(shard), this::order);
      }
      boolean areFiguresGood =
          retiring.isEmpty()
              && reports.keySet().containsAll(staying)
              && !region.loads.surveys.isUrgent()
              && staying.stream().allMatch(region.loads::isMeasured);
      while (mayLevel && areFiguresGood && !region.isAtRest && budget > 0) {
        Optional<Transfer> next = region.leveller.next(staying, free, layout, nowNanos);
        if (next.isEmpty()) {
          region.isAtRest = free.containsAll(staying);
          return;
        }
        order(next.get());
      }
    }

    private void order(Transfer wanted) {
      if (budget > 0 && free.contains(wanted.from()) && free.contains(wanted.to())) {
        Region region = regions.get(layout.poolOf(wanted.from()));
        Transfer transfer = region.limits.firstPartOf(wanted);
        // A map that was recovered from the nodes' copies may be behind the shards' logs.
        long lastId = Math.max(map.getVersion(), reports.get(wanted.from()).getLastEndedOrder());
        shards.get(transfer.from()).setTransfer(transfer.toOrder(lastId + 1));
        if (!shards.get(transfer.from()).getIsRetiring()) {
          region.leveller.ordered(transfer, nowNanos);
        }
        free.removeAll(List.of(transfer.from(), transfer.to()));
        budget--;
      }
    }
  }
}
