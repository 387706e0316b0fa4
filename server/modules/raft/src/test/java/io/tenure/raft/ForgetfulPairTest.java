package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.Timeouts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The only voters are a and b, and all three replicas are down. The third has all of the log of a,
 * whose last entry never reached b. A power cut has taken it from a too.
 */
@Execution(ExecutionMode.CONCURRENT)
class ForgetfulPairTest {
  private static final String TAIL = "never committed";

  private Group group;

  @BeforeEach
  void leaveATailOnTheThird(@TempDir Path root) throws IOException {
    group = new Group(root);
    group.shrinkAfter = Duration.ofSeconds(3);
    group.found();
    group.stop("c");
    await().until(() -> group.status("a").voters().size() == 2);
    group.write("a", 3);
    group.awaitAllSavedOn("b");
    await().until(() -> logBytes("a") == logBytes("b"));
    Path log = Folders.list(group.folder("a").resolve("log")).getLast();
    long committedBytes = Files.size(log);
    group.network.isolate("b");
    group.notebook("a").propose(TAIL);
    await().until(() -> logBytes("a") > committedBytes);
    group.stop("a", "b");
    Folders.delete(group.folder("c").resolve("log"));
    Folders.create(group.folder("c").resolve("log"));
    Files.copy(log, group.folder("c").resolve("log").resolve(log.getFileName()));
    try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
      file.truncate(committedBytes);
    }
    group.shrinkAfter = Duration.ofHours(1);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void allStart_theThirdAsksAsAPartialVoter_andPassesItsLogOn() {
    List<Call> preVotes = new CopyOnWriteArrayList<>();
    group.network.tamperByRoute(
        (route, message) -> {
          if (route.from().equals("c")
              && message instanceof RaftMessage raft
              && raft.getCall().getKind() == Call.Kind.PRE_VOTE) {
            preVotes.add(raft.getCall());
          }
          return message;
        });

    group.start("a", "b", "c");

    group.saved.add(TAIL);
    group.awaitAllSavedOn("a", "b", "c");
    assertThat(preVotes.getFirst().getFromPartialVoter()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void theMapHasGivenASeatToASpare_theThirdStillPassesItsLogOn(String staying) {
    group.remap("a", staying, "d");

    group.start("a", "b", "c", "d");

    group.saved.add(TAIL);
    group.awaitAllSavedOn("a", "b");
  }

  /** Nobody can tell this from a third that is behind, beside an old disk of b. */
  @Test
  void aVoterIsEmptied_theyWaitForItsDisk_orForAVouchThere() throws IOException {
    group.wipe("a");

    group.start("a", "b", "c");

    group.awaitWaitingFor("a", "Waiting for the disks of a,");
    group.assertNobodyLeads("a", "b", "c");
    assertThat(group.vouch("a")).containsExactly(group.id);
    group.saved.add(TAIL);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void theThirdHasBeenRetired_andAllHaveOldMaps_itDoesNotVoteItselfBackIn() {
    group.coordinators = new CompletableFuture<>();
    group.start("a", "b", "c");
    List.of("a", "b", "c").forEach(it -> group.awaitWaitingFor(it, "Waiting for the coordinators"));
    var withoutC =
        new Placement(
            group.id,
            List.of("a", "b", "d"),
            true,
            2,
            List.of(),
            Map.of("d", 1),
            1,
            Timeouts.DEFAULT);

    // Even a confirmation of the third's old map lets in only the third.
    group.tell(withoutC, "a", "b");
    group.coordinators.complete(null);
    group.awaitWaitingFor("c", "gets its vote back");
    group.assertNobodyLeads("a", "b", "c");
    group.start(withoutC, "d");

    await().until(() -> group.status("a").voters().equals(withoutC.members()));
    group.awaitAllSavedOn("a", "b", "d");
    assertThat(group.status("c").leader()).isEmpty();
  }

  private long logBytes(String node) throws IOException {
    return Files.size(Folders.list(group.folder(node).resolve("log")).getLast());
  }
}
