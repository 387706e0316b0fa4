package io.tenure.node;

import io.tenure.group.Machine;
import io.tenure.store.shard.Shard;
import io.tenure.wire.ObjectUse;
import io.tenure.wire.Report;
import io.tenure.wire.SurveyRequest;
import io.tenure.wire.Vitals.SecondCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Passes reports and requests about shares between a store's shards and its membership. */
public final class ShareReporters {
  private static final int MOST_SECOND_COPIES = 20;

  private final Map<Integer, Shard> byShard = new ConcurrentHashMap<>();

  /** Returns a factory of the same machines, whose latest one is used from then on. */
  public Machine.Factory watching(Machine.Factory machines) {
    return parts -> {
      Machine machine = machines.create(parts);
      if (machine instanceof Shard shard) {
        byShard.put(parts.group(), shard);
      }
      return machine;
    };
  }

  /** Adds the shard's report, if the group is a shard that has one. */
  public Report.Led addTo(Report.Led led) {
    Shard shard = byShard.get(led.getGroup());
    if (shard == null) {
      return led;
    }
    Report.Led.Builder whole = led.toBuilder();
    shard.shareReporter().report().ifPresent(whole::setShares);
    if (shard.purgeReport().getSerializedSize() > 0) {
      whole.setPurges(shard.purgeReport());
    }
    return whole.build();
  }

  public void measure(SurveyRequest request) {
    Optional.ofNullable(byShard.get(request.getShard()))
        .map(Shard::shareReporter)
        .ifPresent(it -> it.measure(request.getSurvey(), request.getIsUrgent()));
  }

  Stream<ObjectUse> largestObjects() {
    return byShard.values().stream()
        .flatMap(shard -> shard.shareReporter().largestObjects().stream());
  }

  /** The first few of each shard that this node leads. */
  List<SecondCopy> secondCopies() {
    List<SecondCopy> copies = new ArrayList<>();
    byShard.forEach(
        (id, shard) -> {
          if (shard.shareReporter().report().isPresent()) {
            shard
                .secondCopies()
                .limit(MOST_SECOND_COPIES)
                .forEach(
                    it -> copies.add(SecondCopy.newBuilder().setObject(it).setShard(id).build()));
          }
        });
    return copies;
  }

  void forget(int shard) {
    byShard.remove(shard);
  }
}
