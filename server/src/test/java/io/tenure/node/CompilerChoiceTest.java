package io.tenure.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher with a JDK that prints its arguments. See journal/cold-code.md. */
@EnabledOnOs(OS.LINUX)
class CompilerChoiceTest {
  private static final String QUICK_ONLY = "-XX:TieredStopAtLevel=1";

  @TempDir Path jdk;

  @Test
  void nodeHasTwoCores_itUsesOnlyTheQuickCompiler() throws Exception {
    assertThat(optionsOn(2)).contains(QUICK_ONLY);
  }

  @Test
  void optimiserGetsASmallerShare_codeWaitsForItWithoutAProfile() throws Exception {
    List<String> options = optionsOn(BackgroundThreads.MOST_CORES_OF_SMALL_NODE);

    assertThat(options).contains("-XX:Tier3DelayOn=0").doesNotContain(QUICK_ONLY);
  }

  @Test
  void nodeIsLarge_theLauncherLeavesItsCompilersAlone() throws Exception {
    assertThat(optionsOn(BackgroundThreads.MOST_CORES_OF_SMALL_NODE + 1))
        .contains("-jar")
        .noneMatch(option -> option.startsWith("-XX:Tier"));
  }

  private List<String> optionsOn(int cores) throws IOException, InterruptedException {
    Files.writeString(jdk.resolve("release"), "JAVA_VERSION=\"25\"\n");
    install("javac", "true");
    install("java", "printf '%s\\n' \"$@\"");
    install("nproc", "echo ${OMP_NUM_THREADS:-" + cores + "}");
    var launcher = new ProcessBuilder("../tenure", "node").redirectErrorStream(true);
    launcher.environment().put("JAVA_HOME", jdk.toString());
    launcher.environment().put("TENURE_NO_BUILD", "1");
    launcher.environment().put("PATH", jdk.resolve("bin") + ":" + System.getenv("PATH"));
    // The real nproc heeds this too, though it is meant for other programs.
    launcher.environment().put("OMP_NUM_THREADS", "1");
    Process process = launcher.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output.lines().toList();
  }

  private void install(String name, String command) throws IOException {
    Path program = Files.createDirectories(jdk.resolve("bin")).resolve(name);
    Files.writeString(program, "#!/bin/sh\n" + command + "\n");
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
  }
}
