package io.tenure.wire;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The rankings of objects that nodes report to the console. */
public final class ObjectUses {
  public static final int RANKED = 10;

  private ObjectUses() {}

  public static ObjectUse of(String object, long amount) {
    return ObjectUse.newBuilder().setObject(object).setAmount(amount).build();
  }

  /** The highest comes first. */
  public static List<ObjectUse> highest(Stream<ObjectUse> uses) {
    return uses.sorted(
            Comparator.comparingLong(ObjectUse::getAmount)
                .reversed()
                .thenComparing(ObjectUse::getObject))
        .limit(RANKED)
        .toList();
  }
}
