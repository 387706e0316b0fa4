package io.tenure.system.apps;

import static io.tenure.system.Problems.assertRefused;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * One database on a real cluster with security on: it loses its owner, and an operator looks in.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SqlTest {
  private static final String COUNTING =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) ";

  private final Path work = Clusters.emptyFolder("sql-commands");
  private final Path app = TestJars.write(work.resolve("archive.jar"), Map.of(), Archive.class);
  private final Name archive = new Name("archive", "town");

  @AutoClose private final Cluster cluster = Clusters.start("sql", "--secure", "--app=" + app);

  SqlTest() throws IOException {}

  @Test
  @Order(1)
  void ownerDies_anotherHostScansTheWholeDatabase() {
    Reply filled =
        run(
            archive,
            COUNTING + "INSERT INTO papers SELECT i, hex(zeroblob(100)) FROM n LIMIT 10000");
    cluster.node(filled.owner()).kill();
    cluster.restartTheDead();

    assertThat(run(archive, "SELECT sum(id) FROM papers").body()).isEqualTo("[50005000]");
  }

  @Test
  @Order(2)
  void operatorQueries_readsButCannotWrite() throws IOException {
    assertThat(sql(0, "archive/town", "SELECT id, NULL AS no, x'01' FROM papers", "--limit=2"))
        .containsPattern("id +no +x'01'\n1 +NULL .*AQ==.*\n2 .*\nThere are more rows");
    assertThat(sql(1, "archive/town", "DELETE FROM papers")).contains("may not change");
    assertThat(sql(1, "archive/town", "SELECT nothing_here")).contains("no such column");
    assertThat(sql(1, "archive/typo", "SELECT 1")).contains("never been such an object");
    assertThat(
            edge()
                .insist(Call.of("GET", archive.adminPath() + "/state"))
                .value()
                .findValuesAsString("kind"))
        .containsExactly("sql", "sql");

    String monitor = UUID.randomUUID().toString();
    Files.writeString(
        cluster.folder().resolve("security/admin.token"), monitor + " read-only\n", APPEND);
    Call query =
        Call.of("GET", archive.adminPath() + "/sql?q=SELECT+1")
            .withHeader("Authorization", "Bearer " + monitor);
    Patience.await("the new token").until(() -> edge().send(query).status() != 401);
    assertRefused(edge().send(query), 403, "forbidden");
    assertRefused(edge().send(archive.post("queryDatabase()", "")), 404, "unknown_method");
  }

  @Test
  @Order(3)
  void statementsDoNotEnd_theyEarnStrikes_andOtherObjectsAreServed() {
    Map<Name, String> hogs =
        Map.of(
            new Name("archive", "endless"),
            COUNTING + "SELECT count(*) FROM n",
            new Name("archive", "deaf"),
            "SELECT instr(hex(zeroblob(1000000)), hex(zeroblob(500000)) || 'x')");
    hogs.forEach((name, statement) -> edge().sendAsync(call(name, statement)));

    for (Name hog : hogs.keySet()) {
      Patience.await("a strike of " + hog)
          .until(
              () -> {
                assertThat(run(archive, "SELECT max(id) FROM papers").body()).isEqualTo("[10000]");
                return edge().get(hog.adminPath()).json().hasNonNull("harm");
              });
    }
    assertThat(cluster.nodes()).allMatch(Node::isAlive);
  }

  private Client edge() {
    return cluster.edge("a");
  }

  private static Call call(Name object, String statement) {
    return object.post("run", "{\"statement\": \"" + statement + "\"}").withKey(Keys.timed());
  }

  private Reply run(Name object, String statement) {
    return edge().insist(call(object, statement));
  }

  private String sql(int exitCode, String... arguments) {
    var command = new ArrayList<>(List.of("sql", "--url=" + edge().url()));
    command.add("--ca=" + cluster.folder().resolve("security/ca/ca.crt"));
    command.add("--admin-token-file=" + cluster.folder().resolve("security/admin.token"));
    command.addAll(List.of(arguments));
    try (Program program = Program.tenure(work.resolve("commands.log"), command)) {
      assertThat(program.awaitExit()).as(program.output()).isEqualTo(exitCode);
      return program.output();
    }
  }
}
