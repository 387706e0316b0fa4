package io.tenure.security.tokens;

import io.tenure.security.Reloading;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command line of {@code ./tenure token}. */
@Command(
    name = "token",
    sortOptions = false,
    description = "Prints a client's token, signed with the edges' --jwt-secret-file.")
public final class TokenCommand implements Callable<Integer> {
  @Option(
      names = "--secret-file",
      required = true,
      paramLabel = "FILE",
      description = "Its first line signs.")
  Path secretFile;

  @Option(
      names = "--subject",
      required = true,
      paramLabel = "NAME",
      description = "Who the caller is.")
  String subject;

  @Option(
      names = "--scope",
      required = true,
      split = " ",
      paramLabel = "SCOPE",
      description = "Like read:chat/lobby, write:board/team-7-* or write:*/*. It may be repeated.")
  List<String> scopes;

  @Option(
      names = "--lifetime",
      paramLabel = "TIME",
      defaultValue = "1h",
      description = "Default: ${DEFAULT-VALUE}.")
  Duration lifetime;

  // This and --audience add the claims that an edge may demand. Off because edges demand neither by
  // default. Give them to match --jwt-issuer and --jwt-audience. Not measured, and no journal entry
  // treats it.
  @Option(names = "--issuer", description = "For edges that have --jwt-issuer.")
  String issuer;

  @Option(names = "--audience", description = "For edges that have --jwt-audience.")
  String audience;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    try {
      String token = new TokenIssuer(secretFile, issuer, audience).issue(subject, scopes, lifetime);
      spec.commandLine().getOut().println(token);
      return 0;
    } catch (IOException | GeneralSecurityException e) {
      spec.commandLine().getErr().println("tenure token: " + Reloading.reasonOf(e));
      return 1;
    }
  }
}
