package io.tenure.node;

import io.tenure.backup.BackupRows;
import io.tenure.code.CodeRefused;
import io.tenure.code.local.ScriptProject;
import io.tenure.runtime.Application;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.StoredValueCheck;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.Entry;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.StateKeys;
import io.tenure.yjs.Yjs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command line of {@code ./tenure check-values}. */
@Command(
    name = "check-values",
    sortOptions = false,
    description = {
      "Lists the stored values, pending messages and pending effects of a backup that some code"
          + " would refuse, with what to declare for each.",
      "It needs no cluster. It runs the code's constructors and migrations on this machine."
    },
    footer = "Exits with 1 if it lists anything, or cannot read the backup or the code.")
public final class CheckValuesCommand implements Callable<Integer> {
  @Mixin private BackupRows backup = new BackupRows();

  @Option(
      names = "--app",
      paramLabel = "PATH",
      required = true,
      description = "A jar, or a TypeScript project's folder. It may be repeated.")
  private List<Path> code;

  @Option(
      names = "--config",
      paramLabel = "NAME=VALUE",
      description = "A value that the code's constructors read.")
  private Map<String, String> config = new LinkedHashMap<>();

  @Option(
      names = "--config-file",
      paramLabel = "PATH",
      description = "A file or folder of such values, as for a host.")
  private List<Path> configFiles = List.of();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Spec private CommandSpec command;

  private final Set<String> missingTypes = new TreeSet<>();
  private long rowCount;
  private long refusalCount;

  @Override
  public Integer call() throws InterruptedException {
    try {
      checkBackup();
    } catch (ApplicationException | CodeRefused | IOException | UncheckedIOException e) {
      command.commandLine().getErr().println("tenure check-values: " + e.getMessage());
      return 1;
    }
    missingTypes.forEach(type -> report(type, "the code has no such type"));
    print(
        refusalCount == 0
            ? "The code refuses none of the backup's %d rows.".formatted(rowCount)
            : "Refusals among the backup's %d rows: %d.".formatted(rowCount, refusalCount));
    return refusalCount == 0 ? 0 : 1;
  }

  private void checkBackup() throws IOException, InterruptedException {
    var options = new AppOptions();
    options.config = config;
    options.configFiles = configFiles;
    Application application =
        Application.load(ScriptProject.buildAll(code), options.readEnvironment());
    var check = new StoredValueCheck(application);
    try {
      backup.forEachObject(
          (object, rows) -> {
            String type = object.substring(0, object.indexOf('/'));
            boolean isBuiltIn = type.startsWith(".") || type.equals(Yjs.TYPE);
            for (Entry row : isBuiltIn ? List.<Entry>of() : rows) {
              if (application.type(type).isEmpty() && !StateKeys.isLasting(row.getKey())) {
                missingTypes.add(type);
              }
              rowCount++;
              refusalOf(check, object, row).ifPresent(why -> report(object, why));
            }
          });
    } finally {
      application.retireScripts();
    }
  }

  private static Optional<String> refusalOf(StoredValueCheck check, String object, Entry row)
      throws IOException {
    if (!StateKeys.isLasting(row.getKey())) {
      return check.ofRow(object, row.getKey(), row.getValue());
    } else if (row.getKey().byteAt(0) != StateKeys.OUTBOX_ITEM) {
      return Optional.empty();
    }
    OutboxItem item = OutboxItem.parseFrom(row.getValue());
    if (item.getReceiver().isEmpty()) {
      return check.ofEffect(
          object, new Outgoing.Effect(item.getEffectKey(), item.getEffectClass(), item.getJson()));
    }
    // A message that did not fit its sender's code fails under any.
    return item.getIsUnchecked()
        ? Optional.empty()
        : check.ofMessage(item.getReceiver(), item.getMethod(), item.getJson());
  }

  private void report(String subject, String why) {
    refusalCount++;
    print(subject + ": " + why);
  }

  /** Names and keys are users' text, and must not steer a terminal. */
  private void print(String line) {
    command.commandLine().getOut().println(line.replaceAll("\\p{Cc}", "?"));
  }
}
