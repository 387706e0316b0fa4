package io.tenure.node;

import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.sandbox.OwnThreads;
import io.tenure.telemetry.JsonLogs;
import io.tenure.telemetry.ObjectLog;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

@Command(
    name = "node",
    sortOptions = false,
    description = "Runs one node. Flags can also come from a file, as in: tenure node @node.conf")
final class NodeCommand implements Callable<Integer> {
  private static final int FAILURE_STATUS = 70;

  @ParentCommand private Main program;
  @Mixin private NodeOptions options;
  @Spec private CommandSpec command;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  /** Null until it has been made. */
  private volatile Node node;

  @Override
  public Integer call() {
    if (options.telemetry.logFormat == TelemetryOptions.LogFormat.JSON) {
      JsonLogs.install();
    } else {
      ObjectLog.install();
    }
    for (String option : RepeatedOptions.replacedIn(command.commandLine().getParseResult())) {
      LoggerFactory.getLogger(Node.class)
          .warn("{} was given more than once, and only its last value counts", option);
    }
    Thread.setDefaultUncaughtExceptionHandler(this::uncaught);
    try {
      return fail(start().join());
    } catch (IllegalArgumentException | UncheckedIOException | ApplicationException e) {
      return fail(e.getMessage());
    }
  }

  /** The future completes only if the cluster refuses the node, with the reason. */
  private CompletableFuture<String> start() {
    try {
      options.check();
      node = new Node(options, program.ownsProcess);
      CompletableFuture<String> refusal = node.start();
      var hook = new Thread(() -> stop(node, refusal), "stop");
      Runtime.getRuntime().addShutdownHook(hook);
      if (program.ownsProcess) {
        Shutdown.onSignal(node::handOver, hook);
      }
      return refusal;
    } finally {
      EarlyStop.disable();
    }
  }

  private static void stop(Node node, CompletableFuture<String> refusal) {
    if (refusal.isDone()) {
      node.lastWords.ifPresent(LastWords::noteOrderlyStop);
    } else if (node.lastWords.filter(it -> it.running.isExitCalled()).isPresent()) {
      node.lastWords.get().sayAfterExit();
      Runtime.getRuntime().halt(FAILURE_STATUS);
    } else {
      // A signal has come that the node could not take for itself.
      node.handOver();
      Runtime.getRuntime().halt(0);
    }
  }

  private static int fail(String why) {
    System.err.println("tenure node: " + why);
    return 1;
  }

  private void uncaught(Thread thread, Throwable bug) {
    boolean isHarmless = false;
    try {
      isHarmless = OwnThreads.areToBlame(thread, bug);
    } finally {
      // With a full heap, even finding that out may fail.
      if (!isHarmless) {
        halt(thread, bug);
      }
    }
    LoggerFactory.getLogger(Node.class).warn("Object code failed on {}", thread.getName(), bug);
  }

  /** The cluster is built to survive a node that stops, and not one that is confused. */
  private void halt(Thread thread, Throwable bug) {
    try {
      if (node != null && node.lastWords.isPresent()) {
        node.lastWords.get().sayAfter(bug);
      }
      LoggerFactory.getLogger(Node.class).error("Halting after a bug on {}", thread.getName(), bug);
    } finally {
      Runtime.getRuntime().halt(FAILURE_STATUS);
    }
  }
}
