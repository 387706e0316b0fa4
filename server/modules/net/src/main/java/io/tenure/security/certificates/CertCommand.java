package io.tenure.security.certificates;

import io.tenure.security.Reloading;
import io.tenure.wire.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The command line of {@code ./tenure cert}. */
@Command(
    name = "cert",
    description = "Makes the certificates by which nodes know each other. See docs/security.md.",
    subcommands = {CertCommand.Init.class, CertCommand.Issue.class, CertCommand.Revoke.class})
public final class CertCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  abstract static class Action implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Option(
        names = "--ca",
        required = true,
        paramLabel = "DIR",
        description = "The certificate authority's folder. Keep it away from the nodes.")
    Path authority;

    /** Returns what to tell the operator. */
    abstract String perform() throws IOException, GeneralSecurityException;

    @Override
    public Integer call() {
      try {
        spec.commandLine().getOut().println(perform());
        return 0;
      } catch (IOException | GeneralSecurityException e) {
        spec.commandLine().getErr().println(spec.qualifiedName() + ": " + Reloading.reasonOf(e));
        return 1;
      }
    }

    static void require(boolean condition, String otherwise) throws GeneralSecurityException {
      if (!condition) {
        throw new GeneralSecurityException(otherwise);
      }
    }
  }

  @Command(name = "init", description = "Makes a certificate authority for one cluster.")
  static final class Init extends Action {
    @Option(names = "--days", description = "How long it is valid. Default: ${DEFAULT-VALUE}.")
    int days = 3650;

    @Override
    String perform() throws IOException, GeneralSecurityException {
      require(days > 0, "--days must be positive");
      CertificateAuthority.create(authority, Duration.ofDays(days));
      return "Made a certificate authority in %s. Whoever has its ca.key can join the cluster."
          .formatted(authority);
    }
  }

  @Command(
      name = "issue",
      sortOptions = false,
      description = "Makes or renews one node's key and certificate.")
  static final class Issue extends Action {
    private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";

    @Option(names = "--id", required = true, description = "The node's id.")
    String id;

    @Option(names = "--region", required = true, description = "The node's region.")
    String region;

    @Option(
        names = "--roles",
        required = true,
        split = ",",
        paramLabel = "ROLE",
        description = "What it may be: any of edge, host, store and coordinator.")
    Set<Role> roles;

    // Lets the same certificate serve HTTPS. Off because links between nodes need no host names.
    // Give it if this folder is also the node's --https-dir. Not measured, and no journal entry
    // treats it.
    @Option(
        names = "--host",
        split = ",",
        paramLabel = "NAME",
        description = "Its DNS names and IP addresses, if it is to serve HTTPS with this too.")
    List<String> hosts = List.of();

    @Option(names = "--days", description = "How long it is valid. Default: ${DEFAULT-VALUE}.")
    int days = 365;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "The folder to give the node as --tls-dir.")
    Path out;

    @Override
    String perform() throws IOException, GeneralSecurityException {
      require(
          id.matches(NAME) && region.matches(NAME),
          "--id and --region take up to 63 letters, digits, '.', '_' and '-'");
      require(
          NodeIdentity.ALL_ROLES.containsAll(roles),
          "--roles takes some of edge, host, store and coordinator");
      require(days > 0, "--days must be positive");
      var node = new NodeIdentity(id, region, roles);
      X509Certificate issued =
          CertificateAuthority.open(authority).issue(node, hosts, Duration.ofDays(days), out);
      return "Wrote a certificate for %s to %s. It expires at %s."
          .formatted(node, out, issued.getNotAfter().toInstant());
    }
  }

  @Command(name = "revoke", description = "Adds a certificate to the revocation list.")
  static final class Revoke extends Action {
    @Parameters(paramLabel = "FILE", description = "The tls.crt to revoke.")
    Path certificate;

    @Override
    String perform() throws IOException, GeneralSecurityException {
      return "Revoked. It takes effect once you copy %s into every node's --tls-dir."
          .formatted(CertificateAuthority.open(authority).revoke(certificate));
    }
  }
}
