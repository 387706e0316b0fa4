package io.tenure.system.deploys;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.TestJars;
import io.tenure.testkit.Client;
import io.tenure.testkit.Name;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Builds jars of {@link Edition}, and runs commands against one edge. */
record Editions(Path folder, Client edge) {
  record Ran(int exitCode, String output) {}

  static Path jar(Path folder, int version) throws IOException {
    // Enough for several pieces, since random text hardly compresses.
    byte[] padding = new byte[600_000];
    new Random(version).nextBytes(padding);
    Map<String, String> attributes =
        Map.of(
            "Implementation-Version",
            Integer.toString(version),
            "Padding",
            Base64.getEncoder().encodeToString(padding));
    return TestJars.write(folder.resolve("edition-" + version + ".jar"), attributes, Edition.class);
  }

  Ran run(String command, Object... arguments) {
    List<String> all = new ArrayList<>(List.of(command, "--url=" + edge.url()));
    Stream.of(arguments).map(Object::toString).forEach(all::add);
    try (Program program = Program.tenure(folder.resolve("commands.log"), all)) {
      return new Ran(program.awaitExit(), program.output());
    }
  }

  String succeed(String command, Object... arguments) {
    Ran ran = run(command, arguments);
    assertThat(ran.exitCode()).as(ran.output()).isZero();
    return ran.output();
  }

  String refusalOf(Object... arguments) {
    Ran ran = run("deploy", arguments);
    assertThat(ran.exitCode()).as(ran.output()).isOne();
    return ran.output();
  }

  static int versionAt(Client edge, Name object) {
    return edge.insist(object.get("get")).value().get("version").intValue();
  }
}
