package io.tenure.store.shard;

import java.util.List;

/** Where other groups are, by the cluster map. A shard needs that to move objects. */
public interface GroupLocator {
  /** For a shard whose objects never move. */
  GroupLocator NONE =
      new GroupLocator() {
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

  /** The shard in which a generated name begins, or 0 for any other name. */
  default int generatedHome(String object) {
    return 0;
  }
}
