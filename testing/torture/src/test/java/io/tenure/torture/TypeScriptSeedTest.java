package io.tenure.torture;

import static io.tenure.torture.fault.Fault.DEPLOY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.check.Verdict;
import io.tenure.torture.cluster.Layout;
import io.tenure.torture.cluster.Quillroom;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Quillroom's types run in TypeScript, through one deploy in calm and one amid another fault. */
class TypeScriptSeedTest {
  @Test
  void deploysAmidFaults_breakNoPromise() throws IOException {
    Path folder = Path.of("target/torture/typescript").toAbsolutePath();
    var run =
        new Run(
            7,
            Layout.COMBINED,
            1,
            List.of(DEPLOY),
            1,
            null,
            /* isSecure= */ false,
            Quillroom.TYPESCRIPT);
    System.out.println(run.command());

    Verdict verdict = run.execute(folder, System.out::println).verdict();

    assertThat(verdict.examples()).isEmpty();
  }
}
