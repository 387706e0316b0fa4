package io.tenure.system.typescript;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Call;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Builds the repository's own TypeScript projects. */
public final class TypeScriptProjects {
  static final String ZOO = "typescript/test/zoo";

  private TypeScriptProjects() {}

  /** Returns the path of the bundle. This also installs and builds tenure-objects. */
  public static String build(String project, String logFolder) {
    NodeJs.requireTool("Node with npm", "command -v npm");
    try (Program build =
        Program.start(
            Clusters.emptyFolder(logFolder).resolve("build.log"),
            List.of("typescript/build-project", project))) {
      assertThat(build.awaitExit()).as(build::output).isZero();
    }
    return project + "/dist/objects.zip";
  }

  /** Deploys another version of the bundle, which differs by a comment. */
  static void deployChanged(Cluster cluster, String bundle, String... jars) {
    Path copy = cluster.folder().resolve(UUID.randomUUID() + ".zip");
    try (FileSystem zip =
        FileSystems.newFileSystem(Files.copy(Program.repository().resolve(bundle), copy))) {
      Files.writeString(zip.getPath("META-INF/tenure/objects.js"), "\n// " + copy, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var command = new ArrayList<>(List.of("deploy", "--url=" + cluster.edge("a").url(), "" + copy));
    command.addAll(List.of(jars));
    try (Program deploy = Program.tenure(cluster.folder().resolve("deploys.log"), command)) {
      assertThat(deploy.awaitExit()).as(deploy::output).isZero();
    }
  }

  static void move(Cluster cluster, Name object, String region) {
    Call move =
        Call.of("POST", object.adminPath() + "/move").withBody("{\"home\": \"" + region + "\"}");
    assertThat(cluster.edge("a").insist(move.withKey("move")).status()).isEqualTo(200);
  }
}
