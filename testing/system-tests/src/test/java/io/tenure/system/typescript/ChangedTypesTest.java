package io.tenure.system.typescript;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Versions of a stored type reach a cluster by a deploy, by a start of dev, and by a restart. */
class ChangedTypesTest {
  private static final Name WALLET = new Name("wallet", "ann");
  private static final String RENAME = "has lost 'euros' and gained 'cents'";

  private final Path euros = build("euros", "", "string");
  private final Path renamed = build("cents", "", "string");

  ChangedTypesTest() throws IOException {}

  @Test
  void deployRenamesAMember_isRefusedUntilItHasAMigration_andCanThenBeRolledBack()
      throws IOException {
    String migration = ".migrate(1, (old: { euros?: number }) => ({ cents: old.euros! * 100 }))";
    Path migrated = build("cents", migration, "number");
    try (Cluster cluster = Clusters.start("changed-by-deploy", "--app=" + euros)) {
      fill(cluster);

      assertThat(deploy(cluster, 1, renamed.toString())).contains(RENAME, ".migrate(1, ");
      assertThat(deploy(cluster, 1, renamed.toString(), "--percent=10")).contains(RENAME);
      assertThat(balance(cluster)).isEqualTo("{\"euros\":5}");
      deploy(cluster, 0, migrated.toString());
      assertThat(balance(cluster)).isEqualTo("{\"cents\":500}");
      deploy(cluster, 0, "--rollback");
      assertThat(balance(cluster)).isEqualTo("{\"euros\":5}");

      deploy(cluster, 0, renamed.toString(), "--forget=wallet.balance");
      assertThat(cluster.edge("a").send(WALLET.get("get")).body())
          .contains("may have been renamed");
    }
  }

  @Test
  void startChangesAStoredType_isRefused_butNotForATypeWithoutObjects() throws IOException {
    Path folder = Clusters.emptyFolder("changed-by-start");
    try (Cluster cluster = Clusters.startIn(folder, "--app=" + euros)) {
      fill(cluster);
      restartOneHostWithRenamedMember(cluster);
      cluster.dev().handle().destroy();
      cluster.dev().awaitExit();

      assertThatThrownBy(() -> Clusters.startIn(folder, "--app=" + renamed).close())
          .hasMessageContainingAll("tenure dev: cannot deploy", RENAME);

      try (Cluster later = Clusters.startIn(folder, "--app=" + build("euros", "", "number"))) {
        assertThat(balance(later)).isEqualTo("{\"euros\":5}");
      }
    }
  }

  private void restartOneHostWithRenamedMember(Cluster cluster) throws IOException {
    Node owner = cluster.ownerOf(WALLET);
    Path copy = Path.of(owner.command().get(owner.command().indexOf("--app") + 1));
    owner.kill();
    Path elsewhere = Files.copy(renamed, cluster.folder().resolve("renamed.zip"));
    List<String> command = new ArrayList<>(owner.command());
    command.set(command.indexOf(copy.toString()), elsewhere.toString());

    try (Program _ = Program.start(owner.log(), command)) {
      Patience.await("the host's refusal")
          .ignoreExceptions()
          .until(() -> owner.client().send(Call.of("GET", "/readyz")).body().contains(RENAME));
      assertThat(owner.client().insist(WALLET.get("get")).body()).isEqualTo("{\"euros\":5}");

      Files.copy(euros, elsewhere, StandardCopyOption.REPLACE_EXISTING);
      Patience.await("the host's return").until(owner::isReady);
    }
  }

  private static void fill(Cluster cluster) {
    cluster.edge("a").insist(WALLET.post("fill", "{}").withKey("fill")).value();
  }

  private static String balance(Cluster cluster) {
    return cluster.edge("b").insist(WALLET.get("get")).value().toString();
  }

  private static String deploy(Cluster cluster, int exitCode, String... arguments) {
    List<String> all = new ArrayList<>(List.of("deploy", "--url=" + cluster.edge("a").url()));
    all.addAll(List.of(arguments));
    try (Program program = Program.tenure(cluster.folder().resolve("deploys.log"), all)) {
      assertThat(program.awaitExit()).as(program::output).isEqualTo(exitCode);
      return program.output();
    }
  }

  private static Path build(String member, String migration, String unusedType) throws IOException {
    Path project = Clusters.emptyFolder("changed-types-project");
    Path settings = Program.repository().resolve("typescript/tsconfig.project.json");
    Files.writeString(project.resolve("package.json"), "{}");
    Files.writeString(
        project.resolve("tsconfig.json"), "{\"extends\": \"%s\"}".formatted(settings));
    Files.writeString(
        Files.createDirectory(project.resolve("src")).resolve("index.ts"),
        """
      import { DurableObject, readOnly } from "tenure-objects";

      export class Wallet extends DurableObject {
        #balance = this.cell<{ %1$s?: number }>("balance", {})%2$s;
        fill() { this.#balance.set({ %1$s: 5 }); }
        @readOnly get() { return this.#balance.get(); }
      }

      export class Unused extends DurableObject {
        #value = this.cell<%3$s>("value");
      }
      """
            .formatted(member, migration, unusedType));
    return Path.of(TypeScriptProjects.build(project.toString(), "changed-types-build"));
  }
}
