package io.tenure.node;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import io.tenure.cluster.Layout;
import io.tenure.legacy.OldDamage;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.TransferOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Tells a shard where other groups are, by its node's latest map. */
public record MappedGroups(Supplier<Layout> layout) implements GroupLocator {
  @Override
  public List<String> membersOf(int group) {
    return layout.get().group(group).getMembersList();
  }

  @Override
  public boolean isShard(int group) {
    return layout.get().isShard(group);
  }

  @Override
  public int generatedHome(String object) {
    return layout.get().generatedHome(object);
  }

  @Override
  public Optional<TransferOrder> transferOrder(int shard) {
    return Optional.of(layout.get().group(shard))
        .filter(Group::hasTransfer)
        .map(Group::getTransfer);
  }

  @Override
  public Optional<String> rightfulHost(int shard, String object) {
    return layout.get().crew(shard).ownerOf(object);
  }

  /** A replica of format 5 would hand the lead back. */
  @Override
  public String standInOf(int shard, Stream<String> servingHosts) {
    Layout now = layout.get();
    Group group = now.group(shard);
    if (now.map().getFormat() < Formats.SIXTH
        || servingHosts.map(now::regionOf).anyMatch(group.getHome()::equals)) {
      return "";
    }
    Comparator<String> heirsFirst =
        comparingLong((String region) -> -now.crew(shard).heirWeightIn(region))
            .thenComparing(now.lineOfSuccession(group));
    return group.getMembersList().stream()
        .filter(member -> now.isServing(member) && !now.regionOf(member).equals(group.getHome()))
        .min(comparing(now::regionOf, heirsFirst))
        .orElse("");
  }

  @Override
  public boolean hasRetired(int shard) {
    return layout.get().hasRetired(shard);
  }

  @Override
  public int shardOf(int start, String object) {
    return layout.get().shardOf(start, object);
  }

  @Override
  public int partitionOf(String object) {
    return layout.get().partitionOf(object);
  }

  @Override
  public OldDamage oldDamage() {
    return OldDamage.in(layout.get().map());
  }

  @Override
  public ClusterMap map() {
    return layout.get().map();
  }

  @Override
  public String jurisdictionOf(String object) {
    return layout.get().jurisdictions().of(object);
  }

  @Override
  public String jurisdictionOfShard(int shard) {
    return layout.get().poolOf(shard).jurisdiction();
  }

  @Override
  public boolean mayHold(String node, int shard) {
    return layout.get().mayHold(node, layout.get().group(shard));
  }

  @Override
  public int rightfulShard(int near, String object) {
    Layout now = layout.get();
    return now.canServe()
        ? now.shardOf(now.shardForNew(object, now.homeRegionOf(near)), object)
        : 0;
  }

  @Override
  public boolean holdsAlarms() {
    return layout.get().map().getRestore().getHoldsWork();
  }
}
