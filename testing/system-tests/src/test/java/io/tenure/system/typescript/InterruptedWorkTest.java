package io.tenure.system.typescript;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Node processes are killed or paused under saved work. Each file in a folder causes one fault. */
class InterruptedWorkTest {
  private final Path faults = Clusters.emptyFolder("interrupted-work-faults");
  private final String project =
      TypeScriptProjects.build("typescript/test/ward", "interrupted-work-build");

  @AutoClose
  private final Cluster cluster =
      Clusters.startIn(
          Clusters.emptyFolder("interrupted-work"),
          "--app=" + project,
          "--config=faults=" + faults.toAbsolutePath());

  private final Client edge = cluster.edge("a");

  @Test
  void theFirstChangeOfPresenceLosesItsProcess_itStillComesFirst() throws IOException {
    fault("presence");

    call("presence", "note", "{\"text\": \"call\"}").value();

    awaitNotes("presence", "first,call");
  }

  @Test
  void anAlarmLosesItsProcess_thatIsNoAttempt() throws IOException {
    fault("alarm");

    call("alarm", "setAlarmNow", "").value();

    awaitNotes("alarm", "attempt 1");
  }

  @Test
  void theProcessOfAMessageIsPaused_anotherAppliesIt() throws IOException {
    fault("paused");

    call("sender", "sendToPaused", "").value();

    awaitNotes("paused", "message");
  }

  @Test
  void turnsWaitForEver_theirObjectIsQuarantined() {
    for (int strikes = 0; strikes < 3; strikes++) {
      assertThat(call("waiter", "waitForEver", "").body()).contains("ran for more than");
    }

    assertThat(call("waiter", "notes", "").body()).contains("quarantined");
  }

  private void fault(String name) throws IOException {
    Files.createFile(faults.resolve(name));
  }

  private void awaitNotes(String name, String notes) {
    Patience.await(name)
        .untilAsserted(
            () -> assertThat(call(name, "notes", "").body()).isEqualTo('"' + notes + '"'));
    assertThat(faults.resolve(name)).doesNotExist();
  }

  private Reply call(String name, String method, String arguments) {
    return edge.insist(new Name("patient", name).post(method, arguments).withKey(Keys.timed()));
  }
}
