package io.tenure.node;

import io.tenure.group.Machine;
import io.tenure.store.shard.Shard;
import io.tenure.store.shard.ShareReporter;
import io.tenure.wire.ObjectUse;
import io.tenure.wire.Report;
import io.tenure.wire.SurveyRequest;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Passes reports and requests about shares between a store's shards and its membership. */
public final class ShareReporters {
  private final Map<Integer, ShareReporter> byShard = new ConcurrentHashMap<>();

  /** Returns a factory of the same machines, whose latest one is used from then on. */
  public Machine.Factory watching(Machine.Factory machines) {
    return parts -> {
      Machine machine = machines.create(parts);
      if (machine instanceof Shard shard) {
        byShard.put(parts.group(), shard.shareReporter());
      }
      return machine;
    };
  }

  /** Adds the shard's report, if the group is a shard that has one. */
  public Report.Led addTo(Report.Led led) {
    return Optional.ofNullable(byShard.get(led.getGroup()))
        .flatMap(ShareReporter::report)
        .map(report -> led.toBuilder().setShares(report).build())
        .orElse(led);
  }

  public void measure(SurveyRequest request) {
    Optional.ofNullable(byShard.get(request.getShard()))
        .ifPresent(shard -> shard.measure(request.getSurvey()));
  }

  Stream<ObjectUse> largestObjects() {
    return byShard.values().stream().flatMap(shard -> shard.largestObjects().stream());
  }

  void forget(int shard) {
    byShard.remove(shard);
  }
}
