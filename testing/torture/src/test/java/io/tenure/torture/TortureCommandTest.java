package io.tenure.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.cluster.Layout;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TortureCommandTest {
  @Test
  void sixSeedsInARow_tryEachLayoutWithOneThreadAndWithSeveral() {
    List<Run> runs = LongStream.rangeClosed(1, 6).mapToObj(new TortureCommand()::plan).toList();

    for (Layout layout : List.of(Layout.COMBINED, Layout.SEPARATED, Layout.SPARE)) {
      assertThat(runs)
          .filteredOn(run -> run.layout() == layout)
          .extracting(Run::threads)
          .containsExactlyInAnyOrder(1, 3);
    }
  }

  @Test
  void threadsGiven_changeNothingElseThatTheSeedDecides() {
    Run seeds = new TortureCommand().plan(2);
    Run given = CommandLine.populateCommand(new TortureCommand(), "--threads=1").plan(2);

    assertThat(given.command()).isEqualTo(seeds.command().replace("--threads 3", "--threads 1"));
    assertThat(given.threads()).isEqualTo(1);
  }
}
