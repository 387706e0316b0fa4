package io.tenure.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.NodeJs;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checks the metrics, the alert rules and the dashboard against each other and with Prometheus's
 * own tool. This uses the secure cluster because only its nodes export when certificates expire.
 */
class MonitoringFilesTest extends OnSecureCluster {
  private static final Pattern METRIC = Pattern.compile("\\b(tenure|jvm|process|system)_\\w+");
  private static final String ALERTS = "deploy/prometheus-alerts.yml";
  private static final String DASHBOARD = "deploy/grafana-dashboard.json";

  /** An alert on a metric that has been renamed never fires, and nothing else would reveal that. */
  @ParameterizedTest
  @ValueSource(strings = {ALERTS, DASHBOARD})
  void fileNamesAMetric_aNodeExportsIt(String file) throws IOException {
    String text = Files.readString(Program.repository().resolve(file));
    List<String> named = METRIC.matcher(text).results().map(MatchResult::group).toList();
    List<String> exported = metrics().lines().map(line -> line.split("[ {]", 2)[0]).toList();

    assertThat(named).isNotEmpty().isSubsetOf(exported);
  }

  @Test
  void metricsOfANodeWithEveryRole_passPromtool() throws IOException {
    promtool("check metrics <" + Files.writeString(scratch("metrics.txt"), metrics()));
  }

  @Test
  void alertRules_passPromtoolAndFireWhenTheyShould() {
    promtool("check rules " + ALERTS);
    promtool("test rules deploy/prometheus-alerts.test.yml");
  }

  @Test
  void dashboardsQueries_areValidPromQl() throws IOException {
    JsonNode dashboard = Json.parse(Files.readString(Program.repository().resolve(DASHBOARD)));
    ObjectNode file = Json.object();
    var rules = file.putArray("groups").addObject().put("name", "dashboard").putArray("rules");
    for (JsonNode query : dashboard.findValues("expr")) {
      String expression = query.asString().replace("$__rate_interval", "1m");
      rules.addObject().put("record", "query" + rules.size()).put("expr", expression);
    }

    assertThat(rules).isNotEmpty();
    promtool("check rules " + Files.writeString(scratch("queries.json"), file.toString()));
  }

  /** The metrics by method appear with a host's first call. */
  private static String metrics() {
    var write = Name.fresh("counter").post("add", "{\"by\":1}").withKey(Keys.timed());
    return CLUSTER.node(MODEL.client().insist(write).owner()).client().get("/metrics").body();
  }

  private static void promtool(String arguments) {
    NodeJs.requireTool("promtool", "command -v promtool");
    List<String> command = List.of("sh", "-c", "promtool " + arguments);
    try (Program promtool = Program.start(scratch("promtool.log"), command)) {
      assertThat(promtool.awaitExit()).as(promtool.output()).isZero();
    }
  }

  private static Path scratch(String name) {
    return CLUSTER.folder().resolve(name);
  }
}
