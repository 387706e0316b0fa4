package io.tenure.schedules.fault;

import io.tenure.wire.Group;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.List;

/** An operator who keeps moving shares between the shards of each region, there and back. */
record ShareTransfers(Stage stage) {
  private static final Duration LONGEST_GAP = Duration.ofSeconds(2);
  private static final int SHARES_AT_ONCE = 128;

  void keepAsking() {
    while (!stage.isOver()) {
      List<Group> shards = stage.observer.map().layout().groups(Group.Kind.SHARD);
      Group from = stage.dice.anyOf(shards);
      List<Group> siblings =
          shards.stream()
              .filter(it -> it.getHome().equals(from.getHome()) && it.getId() != from.getId())
              .toList();
      int first = SHARES_AT_ONCE * stage.dice.random().nextInt(Shares.COUNT / SHARES_AT_ONCE);
      String path =
          "/v1/admin/shards/%d/transfer?to=%d&shares=%d-%d"
              .formatted(
                  from.getId(),
                  stage.dice.anyOf(siblings).getId(),
                  first,
                  first + SHARES_AT_ONCE - 1);
      new OperatorActions(stage).keepAsking("move shares: " + path, "POST", path);
      stage.sleep(stage.dice.upTo(LONGEST_GAP));
    }
  }
}
