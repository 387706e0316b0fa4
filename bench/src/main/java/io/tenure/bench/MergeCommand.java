package io.tenure.bench;

import io.tenure.bench.report.Report;
import io.tenure.bench.room.Wing;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "merge", description = "Adds up the reports of the parts of one run.")
final class MergeCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin Output output;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "What --json wrote.")
  List<Path> files;

  @Override
  public Integer call() {
    if (JsonMapper.shared().readTree(files.getFirst()).has("heard")) {
      List<JsonNode> parts = files.stream().map(JsonMapper.shared()::readTree).toList();
      return output.publish(Wing.merge(parts), spec.commandLine().getOut());
    }
    Report merged = Report.readAll(files);
    return output.publish(merged, spec.commandLine().getOut());
  }
}
