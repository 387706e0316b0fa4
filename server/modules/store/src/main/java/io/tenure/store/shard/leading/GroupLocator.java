package io.tenure.store.shard.leading;

import io.tenure.legacy.OldDamage;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.TransferOrder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Where other groups are, by the cluster map. A shard needs that to move objects. */
public interface GroupLocator {
  /** For a shard that stands alone, outside any cluster. */
  GroupLocator NONE =
      new GroupLocator() {
        @Override
        public boolean hasNoOtherGroups() {
          return true;
        }

        @Override
        public List<String> membersOf(int group) {
          return List.of();
        }

        @Override
        public boolean isShard(int group) {
          return false;
        }

        @Override
        public int partitionOf(String object) {
          return 0;
        }
      };

  /** Empty if this node's map does not have the group yet. */
  List<String> membersOf(int group);

  /** False too if this node's map does not have the group yet. */
  boolean isShard(int group);

  int partitionOf(String object);

  /** Whether there is neither a directory nor another shard, so that every name belongs here. */
  default boolean hasNoOtherGroups() {
    return false;
  }

  default OldDamage oldDamage() {
    return OldDamage.NONE;
  }

  /** The transfer that the coordinator wants this shard to make, if there is one. */
  default Optional<TransferOrder> transferOrder(int shard) {
    return Optional.empty();
  }

  /** The host that should run an object of this shard, if the map names one. */
  default Optional<String> rightfulHost(int shard, String object) {
    return Optional.empty();
  }

  /**
   * The member beside the hosts that take most of a shard's objects, if these are all that still
   * serve it. It is empty while any of those is at home.
   */
  default String standInOf(int shard, Stream<String> servingHosts) {
    return "";
  }

  /** Whether the shard has no replicas any more, and so will never answer. */
  default boolean hasRetired(int shard) {
    return false;
  }

  /** The shard that the map says has the object's share, given one that once had it. */
  default int shardOf(int start, String object) {
    return start;
  }

  /** The shard in which a generated name begins, or 0 for any other name. */
  default int generatedHome(String object) {
    return 0;
  }

  /** Only its jurisdictions, its purges and its time-outs are read. */
  default ClusterMap map() {
    return ClusterMap.getDefaultInstance();
  }

  /** The jurisdiction that an object belongs to by its name, or empty. */
  default String jurisdictionOf(String object) {
    return "";
  }

  /** The jurisdiction of a shard's objects, or empty. */
  default String jurisdictionOfShard(int shard) {
    return "";
  }

  /** Whether the node lies where it may run this shard's objects. */
  default boolean mayHold(String node, int shard) {
    return true;
  }

  /** The shard nearest to this one that the object belongs in, or 0 if none is known. */
  default int rightfulShard(int near, String object) {
    return 0;
  }

  /** Whether the map says that this is a restored cluster whose alarms must wait. */
  default boolean holdsAlarms() {
    return false;
  }
}
