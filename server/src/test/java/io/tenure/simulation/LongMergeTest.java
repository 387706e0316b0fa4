package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.runtime.sql.SqlKeys;
import io.tenure.wire.Batch;
import io.tenure.wire.Commit;
import io.tenure.wire.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Nearly all rows of a large FTS5 table are deleted, so a step of its merge runs as upkeep. */
class LongMergeTest {
  private static final int ROWS = 12_000;
  private static final int STEP = 400;

  public static final class Inbox extends DurableObject {
    public Inbox() {
      sql().migrate(1, "CREATE VIRTUAL TABLE mail USING fts5(text)");
    }

    public void fill(int from) {
      var random = new Random(from);
      for (int row = from; row < from + STEP; row++) {
        var text = new StringBuilder("all");
        for (int word = 0; word < 100; word++) {
          long scattered = (random.nextInt(50_000) * 0x9E3779B97F4A7C15L) >>> 24;
          text.append(' ').append(Long.toString(scattered, 36));
        }
        sql().execute("INSERT INTO mail (rowid, text) VALUES (?, ?)", row, text.toString());
      }
    }

    public void remove(int from) {
      sql().execute("INSERT INTO mail (mail, rank) VALUES ('automerge', 0)");
      sql().execute("DELETE FROM mail WHERE rowid >= max(?, 5) AND rowid < ?", from, from + STEP);
    }
  }

  @Test
  void itsWordsAreErased_everyCommitOfPagesSaysThatItIsASweep() {
    var bench = new Workbench(1, Inbox.class);
    for (String method : List.of("fill", "remove")) {
      for (int from = 0; from < ROWS; from += STEP) {
        bench.call("inbox/ann", method, Map.of("from", from));
      }
    }
    List<Commit> commits = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Batch batch) {
            Operations.of(batch).stream()
                .filter(Operations.Step::isCommit)
                .forEach(it -> commits.add(it.commit()));
          }
        };

    bench.world.runFor(3_700_000);

    assertThat(
            commits.stream().filter(LongMergeTest::writesPages).map(it -> it.rare().getIsSweep()))
        .containsOnly(true);
  }

  private static boolean writesPages(Commit commit) {
    return commit.copyOfWrites().stream().anyMatch(it -> SqlKeys.isOfPage(it.getKey()));
  }
}
