package io.tenure.coordinator.placement;

import static io.tenure.wire.NodeInfo.State.DRAINING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.coordinator.Fleet;
import io.tenure.coordinator.Policy;
import io.tenure.wire.Group;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves to a store that is alive, but cannot take a replica. */
class StalledMovesTest {
  private static final int PATIENCE_SECONDS = 600;
  private static final String FULL = "a-store-2";

  private final Fleet fleet = new Fleet(new Policy(3, 1, 1, Duration.ofSeconds(60)));

  @BeforeEach
  void start() {
    fleet.join("a-store-1", "b-store-1", "c-store-1");
    fleet.settle();
    fleet.fullDisks.add(FULL);
    fleet.join(FULL);
    fleet.settle();
    assertThat(moving()).isNotEmpty().allMatch(group -> group.getArriving().equals(FULL));
  }

  @Test
  void whenTheMoveOnlyLevels_itIsCalledOffAndNotTriedAgainSoon() {
    List<Integer> ids = moving().stream().map(Group::getId).toList();

    fleet.run(PATIENCE_SECONDS + 300);

    assertThat(moving()).isEmpty();
    assertThat(ids).noneMatch(id -> fleet.layout().group(id).getMembersList().contains(FULL));
  }

  @Test
  void whenTheOldMemberDrains_itsReplicasGoToAFourthRegion() {
    fleet.mark("a-store-1", DRAINING);
    fleet.run(PATIENCE_SECONDS / 2);
    fleet.join("d-store-1");

    fleet.run(2 * PATIENCE_SECONDS);

    assertThat(moving()).isEmpty();
    assertThat(fleet.groups()).noneMatch(group -> group.getMembersList().contains("a-store-1"));
  }

  @Test
  void whenTheOldMemberIsGone_anotherStoreRepairsTheGroup() {
    fleet.running.remove("a-store-1");
    fleet.join("a-store-3");

    fleet.run(2 * PATIENCE_SECONDS);

    assertThat(moving()).isEmpty();
    assertThat(fleet.groups()).noneMatch(group -> group.getMembersList().contains("a-store-1"));
  }

  @Test
  void whenTheOnlyOtherStoreIsMerelySlow_itGetsLongEnoughInTheEnd() {
    fleet.fullDisks.clear();
    fleet.secondsPerMove = 3 * PATIENCE_SECONDS / 2;
    fleet.mark("a-store-1", DRAINING);

    fleet.run(12 * PATIENCE_SECONDS);

    assertThat(moving()).isEmpty();
    assertThat(fleet.groups()).noneMatch(group -> group.getMembersList().contains("a-store-1"));
  }

  @Test
  void whileTheLeaderMayStillBeAddingTheNewcomer_theNewcomerKeepsItsReplica() {
    fleet.leadersLag = true;

    fleet.run(PATIENCE_SECONDS);

    assertThat(moving()).isNotEmpty().allMatch(group -> group.getLeaving().equals(FULL));
  }

  private List<Group> moving() {
    return fleet.groups().stream().filter(group -> !group.getLeaving().isEmpty()).toList();
  }
}
