package io.tenure.raft;

import static io.tenure.raft.Group.await;

import io.tenure.kv.Folders;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The voters are a, b and c, and d is a learner. While c is cut off, a and b lose their disks. Only
 * d has the last writes then, and an operator vouches for b.
 */
class LearnersCopyTest extends GroupTestBase {
  @BeforeEach
  void vouchBesideTheOnlyCopy() throws IOException {
    group.setLearners("d");
    group.tell("a", "b", "c");
    group.start("d");
    group.write("a", 1);
    group.awaitAllSavedOn("c", "d");
    group.network.isolate("c");
    group.write("a", 3);
    group.awaitAllSavedOn("d");
    group.stop("a", "b");
    group.wipe("a");
    group.wipe("b");
    startBAndLetItHearD();

    group.vouch("b");

    group.awaitWaitingFor("b", "d has entries up to index");
  }

  @Test
  void theLogOfAVoterMeetsTheLearners_itIsLentTheRest() {
    group.network.rejoin("c");
    group.start("a");

    group.awaitAllSavedOn("a", "b", "c", "d");
  }

  @Test
  void theLearnersFolderIsCopiedToAVoter_nothingIsLost() throws IOException {
    group.stop("b", "d");
    group.network.rejoin("c");
    Folders.delete(group.folder("b"));
    copy(group.folder("d"), group.folder("b"));

    group.start("a", "b", "d");

    group.awaitAllSavedOn("a", "b", "c", "d");
  }

  @Test
  void theLearnerIsStopped_aFurtherWordGoesOnWithoutItsCopy() {
    group.stop("d");
    group.network.rejoin("c");
    group.awaitWaitingFor("b", "./tenure vouch again");

    group.vouch("b");

    group.saved.subList(1, group.saved.size()).clear();
    group.awaitAllSavedOn("b", "c");
  }

  /** Nobody else can answer b. Messages arrive in order, so later ones show that one has. */
  private void startBAndLetItHearD() {
    var answers = new AtomicInteger();
    group.network.tamper(
        message -> {
          if (message instanceof RaftMessage raft && raft.getAnswer().getLastLogIndex() > 0) {
            answers.incrementAndGet();
          }
          return message;
        });
    group.start("b");
    await().until(() -> answers.get() > 2);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
