package io.tenure.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An alert on a metric that has been renamed never fires, and nothing else would reveal that. This
 * uses the secure cluster because only its nodes export when their certificates expire.
 */
class MonitoringFilesTest extends OnSecureCluster {
  private static final Pattern METRIC = Pattern.compile("\\b(tenure|jvm|process|system)_\\w+");

  @ParameterizedTest
  @ValueSource(strings = {"deploy/prometheus-alerts.yml", "deploy/grafana-dashboard.json"})
  void fileNamesAMetric_aNodeExportsIt(String file) throws IOException {
    String text = Files.readString(Program.repository().resolve(file));
    List<String> named = METRIC.matcher(text).results().map(MatchResult::group).toList();

    List<String> exported =
        MODEL
            .client()
            .get("/metrics")
            .body()
            .lines()
            .map(line -> line.split("[ {]", 2)[0])
            .toList();

    assertThat(named).isNotEmpty().isSubsetOf(exported);
  }
}
