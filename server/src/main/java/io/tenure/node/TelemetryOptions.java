package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import io.tenure.telemetry.TraceExport;
import io.tenure.wire.NodeInfo;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** What an operator can set about a node's logs and traces. */
final class TelemetryOptions {
  enum LogFormat {
    TEXT,
    JSON
  }

  // With json, a log shipper can parse every line, including what objects print. Off because text
  // is easier to read. Choose it when a program collects the logs. The gain was not measured. See
  // journal/telemetry.md.
  @Option(
      names = "--log-format",
      paramLabel = "text|json",
      defaultValue = "text",
      description = "With json, each line of the log is a JSON object. Default: text.")
  LogFormat logFormat;

  // Turns tracing on, which shows where one call spent its time. Off because it needs a collector.
  // Set it if you have one. A traced write cost about 1,900 ns before its export, and an untraced
  // call 7 to 10 ns. See journal/telemetry.md.
  @Option(
      names = "--otlp-endpoint",
      paramLabel = "URL",
      description = "Edge and host: send traces to this collector, as in http://localhost:4318.")
  private String endpoint;

  @Option(
      names = "--otlp-header",
      paramLabel = "NAME=VALUE",
      description = "A header for the collector, such as its credential.")
  private Map<String, String> headers = Map.of();

  @Option(
      names = "--trace-ratio",
      paramLabel = "SHARE",
      defaultValue = "0.001",
      description =
          "Edge: the share of calls without a traceparent to trace. Default: ${DEFAULT-VALUE}.")
  double traceRatio;

  @Option(
      names = "--traces-per-second",
      paramLabel = "N",
      defaultValue = "100",
      description = "Edge: the most calls to trace each second. Default: ${DEFAULT-VALUE}.")
  int tracesPerSecond;

  Optional<TraceExport> traceExport(NodeInfo self) {
    return Optional.ofNullable(endpoint).map(url -> new TraceExport(self, url, headers));
  }

  void check() {
    require(
        endpoint == null || endpoint.matches("https?://\\S+"),
        "--otlp-endpoint takes a URL that starts with http:// or https://");
    require(traceRatio >= 0 && traceRatio <= 1, "--trace-ratio is from 0 to 1");
    require(tracesPerSecond > 0, "--traces-per-second must be positive");
  }
}
