package io.tenure.system.backup;

import static io.tenure.system.backup.Commands.urlOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(3)
class ForgottenShapesTest {
  private final Path work = Clusters.emptyFolder("forgotten-shapes-commands");
  private final Commands tenure = new Commands(work, List.of());

  @AutoClose
  private final Cluster cluster =
      Clusters.start(
          "forgotten-shapes",
          "--app="
              + TestJars.write(
                  work.resolve("first.jar"), Map.of(), Purse.class, Drawer.class, Tenant.class));

  ForgottenShapesTest() throws IOException {}

  @Test
  void aMigrationHasTheObjectsName_itIsSetBack() {
    Client edge = cluster.edge("a");
    var tenant = new Name("tenant", "acme");
    Path backup = work.resolve("tenants");
    edge.insist(tenant.post("add", "{}").withKey("first")).value();
    tenure.succeed("backup", backup, urlOf(cluster));
    edge.insist(tenant.post("add", "{}").withKey("second")).value();

    tenure.succeed("restore", backup, "--object=tenant/acme", urlOf(cluster));

    assertThat(edge.insist(tenant.post("add", "{}").withKey("third")).value().asInt()).isEqualTo(2);
  }

  @Test
  void aDeployHasForgottenAShape_noObjectIsSetBackToIt_unlessTheOperatorSaysSo()
      throws IOException {
    Client edge = cluster.edge("a");
    var purse = new Name("purse", "one");
    Path archive = cluster.folder().resolve("archive");
    Path backup = work.resolve("backup");
    edge.insist(purse.post("add", "{\"by\":5}").withKey("add")).value();
    var drawer = new Name("drawer", "one");
    edge.insist(drawer.post("add", "{}").withKey("add")).value();
    tenure.succeed("backup", backup, urlOf(cluster));
    String before = "--at=" + Instant.now();
    edge.insist(Call.of("DELETE", purse.adminPath()).withKey("delete")).value();
    edge.insist(Call.of("DELETE", drawer.adminPath()).withKey("delete")).value();
    Path second =
        TestJars.write(work.resolve("second.jar"), Map.of(), Relabelled.class, Tenant.class);
    tenure.succeed(
        "deploy", second, "--forget=purse.balance", "--forget=drawer:sql-1", "--url=" + edge.url());
    edge.insist(purse.post("label", "{\"text\":\"five\"}").withKey("label")).value();
    edge.insist(drawer.post("add", "{}").withKey("again")).value();
    String after = "--at=" + Instant.now();

    assertThat(
            List.of(
                tenure.fail("restore", backup, "--object=purse/one", urlOf(cluster)),
                tenure.fail("restore", archive, before, "--object=purse/one", urlOf(cluster)),
                tenure.fail("restore", archive, before, "--type=purse", urlOf(cluster))))
        .allSatisfy(it -> assertThat(it).contains("purse.balance", "nothing was changed"));
    assertThat(edge.insist(purse.get("get")).value().asString()).isEqualTo("five");

    assertThat(tenure.fail("restore", backup, "--object=drawer/one", urlOf(cluster)))
        .contains("SQL migration 1", "nothing was changed");
    tenure.succeed("restore", archive, after, "--object=drawer/one", urlOf(cluster));

    assertThat(tenure.succeed("restore", archive, after, "--object=purse/one", urlOf(cluster)))
        .doesNotContain("not compared");
    tenure.succeed("restore", backup, "--object=purse/one", "--forget-shapes", urlOf(cluster));
  }
}
