package io.tenure.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.report.Kind;
import io.tenure.bench.report.Report;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@EnabledOnOs(OS.LINUX)
class RooflineTest {
  @TempDir Path folder;

  @Test
  void counters_getRightAnswersAfterARoundTrip() throws InterruptedException {
    System.setProperty("tenure.root", "..");
    Runnable serve =
        () -> Main.commandLine().execute("roofline", "--data=" + folder, "--rtt=20,40,60");
    Thread server = Thread.ofPlatform().start(serve);
    try {
      while (server.isAlive() && !Files.exists(folder.resolve("cluster.json"))) {
        Thread.sleep(20);
      }
      var out = new StringWriter();
      int exitCode =
          Main.commandLine()
              .setOut(new PrintWriter(out, true))
              .setErr(new PrintWriter(out, true))
              .execute(
                  "counters",
                  "--cluster=" + folder,
                  "--scale=0.01",
                  "--set=connections=60",
                  "--warm-up=0",
                  "--duration=1s",
                  "--threads=2",
                  "--json=" + folder.resolve("report"));

      assertThat(exitCode).as("%s", out).isZero();
      Report report = Report.read(folder.resolve("report"));
      assertThat(report.successPercent()).isEqualTo(100);
      assertThat(report.tally().absolute(Kind.WARM_WRITE).percentileMillis(1)).isGreaterThan(20);
    } finally {
      server.interrupt();
      server.join();
    }
  }
}
