package io.tenure.node;

import io.tenure.cluster.Layout;
import io.tenure.store.shard.GroupLocator;
import java.util.List;
import java.util.function.Supplier;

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
  public int partitionOf(String object) {
    return layout.get().partitionOf(object);
  }
}
