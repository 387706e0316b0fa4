package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The voters are a, b and c, and the learners d and e. */
class LearnerTest extends GroupTestBase {
  @BeforeEach
  void addLearners() {
    group.setLearners("d", "e");
    group.start("d", "e");
    group.tell("a", "b", "c");
    group.write("a", 3);
    group.awaitAllSavedOn("d", "e");
  }

  @Test
  void leaderReachesOnlyLearners_nothingCommitsAndItStepsDown() {
    group.stop("b", "c");

    group.notebook("a").propose("unsaved");

    await().until(() -> !group.leads("a"));
    await()
        .during(Duration.ofSeconds(3))
        .failFast(() -> group.leads("a") || group.leads("d") || group.leads("e"))
        .until(() -> true);
    group.awaitAllSavedOn("a", "d", "e");
  }

  @Test
  void leaderDies_theNextOneCarriesOnTeaching() {
    group.stop("a");

    group.write(group.awaitLeader("b", "c"), 3);

    group.awaitAllSavedOn("d", "e");
  }

  @Test
  void learnersAreDown_theLogIsTruncated_andTheyCatchUpFromACheckpoint() throws IOException {
    group.stop("c", "d", "e");
    group.wipe("e");

    group.writePastCheckpoints("a", 3);
    group.start("d", "e");

    group.awaitAllSavedOn("d", "e");
    await().until(() -> group.status("d").checkpointsInstalled() > 0);
    assertThat(group.status("a").voters()).containsExactly("a", "b", "c");
  }

  @Test
  void learnerAndVoterChangePlaces_theNewVoterCountsAndTheOldOneLearns() {
    group.remap("a", "b", "d");
    group.setLearners("c");
    group.tell("a", "b", "c", "d", "e");
    await()
        .untilAsserted(() -> assertThat(group.status("a").voters()).containsExactly("a", "b", "d"));

    group.stop("b");
    group.write("a", 3);

    group.awaitAllSavedOn("c", "d");
    assertThat(group.notebook("e").lines).hasSize(3);
  }
}
