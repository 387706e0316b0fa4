package io.tenure.code.command;

import io.tenure.admin.AdminCredentials;
import io.tenure.code.CodeRefused;
import io.tenure.code.Deployments;
import io.tenure.code.Signer;
import io.tenure.code.local.JarBundles;
import io.tenure.code.local.ScriptProject;
import io.tenure.runtime.loading.ClassPath;
import io.tenure.security.Reloading;
import io.tenure.security.certificates.DeployKeys;
import io.tenure.wire.Deployment;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command line of {@code ./tenure deploy}. */
@Command(
    name = "deploy",
    sortOptions = false,
    description =
        "Makes a jar or a TypeScript project the code of a running cluster, without a restart.",
    footer = "Exits with 0 once every later call runs on that code.")
public final class DeployCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PATH",
      description = "The jar or the project's folder, and any further ones.")
  List<Path> jars = List.of();

  // Limits the harm of a bad version to some objects. Off because two versions then run until a
  // further deploy. Give it to try a risky change on live traffic. Not measured; journal/deploys.md
  // treats deploys.
  @Option(
      names = "--percent",
      paramLabel = "N",
      description = "Give the code to only this share of the names (default: 100).")
  int percent = Deployments.ALL_NAMES;

  // Returns to earlier code without its jars. Off because it replaces the deploy. Give it when a
  // version misbehaves. See journal/deploys.md.
  @Option(
      names = "--rollback",
      description = "Instead, end a rollout, or return to the version before.")
  boolean rollsBack;

  // Shows when the older code has stopped everywhere. Off because a deploy waits by itself. Give it
  // after one that timed out or was interrupted. See journal/deploys.md.
  @Option(
      names = "--wait",
      description = "Instead, only wait until the present deployment is in force.")
  boolean onlyWaits;

  @Option(
      names = "--new-key",
      paramLabel = "FILE",
      description =
          "Instead, make a key to deploy with, and FILE.pub for the hosts' --accept-deploys.")
  Path newKeyFile;

  // Lets a type be retired. Off because a missing type is usually a forgotten jar, and its objects
  // would stop answering. Give it once nobody calls them. Not measured; journal/deploys.md treats
  // deploys.
  @Option(
      names = "--without",
      paramLabel = "TYPE",
      split = ",",
      description =
          "Go ahead although the code lacks this type, which has stored objects. They are kept.")
  List<String> droppedTypes = List.of();

  // Lets a type change freely once its old values are gone. Off because no node can know that, and
  // values that are left would be refused or misread. See journal/recorded-shapes.md.
  @Option(
      names = "--forget",
      paramLabel = "TYPE[.FIELD]",
      description =
          "Your word that no values of its earlier shapes are stored. Without a PATH, it lets"
              + " in a host's changed --app, and the running code's shapes still count for deploys.")
  List<String> forgotten = List.of();

  @Option(
      names = "--key",
      paramLabel = "FILE",
      defaultValue = "${env:TENURE_DEPLOY_KEY_FILE}",
      description =
          "The private key to sign with. Default: TENURE_DEPLOY_KEY_FILE. dev needs none.")
  Path keyFile;

  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:TENURE_URL:-http://127.0.0.1:7400}",
      description = "An edge's HTTP address. Default: TENURE_URL, or http://127.0.0.1:7400.")
  URI url;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "Give up after so long (default: 5m).")
  Duration timeout = Duration.ofMinutes(5);

  @Mixin AdminCredentials credentials;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    if (Stream.of(!jars.isEmpty(), rollsBack, onlyWaits, newKeyFile != null, onlyForgets())
            .filter(it -> it)
            .count()
        != 1) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "give exactly one of a jar, --rollback, --wait, --forget and --new-key");
    } else if (percent < 1
        || percent > Deployments.ALL_NAMES
        || (percent < Deployments.ALL_NAMES && jars.isEmpty())) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "--percent takes 1 to 100, and goes with a jar");
    }
    PrintWriter out = spec.commandLine().getOut();
    try {
      if (newKeyFile != null) {
        DeployKeys.create(newKeyFile);
        out.printf(
            "Keep %s secret, and start each host with --accept-deploys %s%n",
            newKeyFile, DeployKeys.publicFileOf(newKeyFile));
      } else if (onlyForgets()) {
        try (var edge = new EdgeClient(url, credentials, timeout)) {
          new Deployer(edge, Signer.NOBODY, _ -> false, _ -> {}).forgetting(forgotten).forget();
        }
        out.printf(
            "The cluster has forgotten the shapes of %s, apart from those that its hosts' code writes.%n",
            String.join(", ", forgotten));
      } else {
        out.printf("Every call now runs %s.%n", Deployments.describe(run(out)));
      }
      return 0;
    } catch (CodeRefused | EdgeClient.NoAnswer e) {
      spec.commandLine().getErr().println("tenure deploy: " + e.getMessage());
    } catch (IOException | GeneralSecurityException e) {
      spec.commandLine().getErr().println("tenure deploy: " + Reloading.reasonOf(e));
    }
    return 1;
  }

  private boolean onlyForgets() {
    return !forgotten.isEmpty() && jars.isEmpty() && !rollsBack;
  }

  private Deployment run(PrintWriter out) throws IOException, GeneralSecurityException {
    jars = ScriptProject.buildAll(jars);
    for (Path jar : jars) {
      requireLibrariesOf(jar);
    }
    try (var edge = new EdgeClient(url, credentials, timeout)) {
      Signer signer = keyFile == null ? Signer.NOBODY : Signer.of(DeployKeys.readPrivate(keyFile));
      var deployer =
          new Deployer(edge, signer, droppedTypes::contains, out::println).forgetting(forgotten);
      if (onlyWaits) {
        Deployment present = deployer.present();
        deployer.settle(present);
        return present;
      }
      return rollsBack
          ? deployer.rollBack()
          : deployer.deploy(JarBundles.pack(jars), percent).deployment();
    }
  }

  /**
   * A library that only lies beside the jar would be missed on the hosts, and not until it is used.
   */
  private void requireLibrariesOf(Path jar) {
    List<Path> given = jars.stream().map(it -> it.toAbsolutePath().normalize()).toList();
    try {
      for (Path library : ClassPath.filesNamedBy(jar)) {
        if (!given.contains(library)) {
          throw new CodeRefused(
              "the Class-Path of %s names %s. Give that jar too".formatted(jar, library));
        }
      }
    } catch (IOException e) {
      throw new CodeRefused(
          Files.exists(jar)
              ? "cannot read %s as a jar: %s".formatted(jar, e.getMessage())
              : "there is no jar at " + jar,
          e);
    }
  }
}
