package io.tenure.cluster;

import io.tenure.wire.GroupOrBuilder;
import java.util.Comparator;

/**
 * The shards of one home and one jurisdiction, or of one home and none. They share out that
 * region's names, and shares move only between them.
 */
public record Pool(String jurisdiction, String home) implements Comparable<Pool> {
  private static final Comparator<Pool> ORDER =
      Comparator.comparing(Pool::jurisdiction).thenComparing(Pool::home);

  public static Pool of(GroupOrBuilder shard) {
    return new Pool(shard.getJurisdiction(), shard.getHome());
  }

  @Override
  public int compareTo(Pool other) {
    return ORDER.compare(this, other);
  }
}
