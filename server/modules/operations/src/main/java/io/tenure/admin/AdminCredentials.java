package io.tenure.admin;

import io.tenure.security.certificates.TrustedAuthorities;
import io.tenure.security.tokens.SecretFiles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** What an operator's command needs to reach a node that has security on. */
public final class AdminCredentials {
  // Trusts a private certificate authority. Off because the usual list covers public ones. Set it
  // if the nodes' HTTPS certificates come from your own, such as ./tenure cert. Not measured, and
  // no journal entry treats it.
  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:TENURE_CA}",
      description =
          "Who signed the node's HTTPS certificate. Default: TENURE_CA, or the system's list.")
  private Path authorityFile;

  // Opens the admin paths of a protected node. Off because only the operator has the token. Set it,
  // or the variable, if the nodes have --admin-token-file. Not measured, and no journal entry
  // treats it.
  /** There is no option for the token itself, since other users can see a command's arguments. */
  @Option(
      names = "--admin-token-file",
      paramLabel = "FILE",
      description = "Send the first token in this file. Default: the value of TENURE_ADMIN_TOKEN.")
  private Path tokenFile;

  public HttpClient newClient() throws IOException, GeneralSecurityException {
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (authorityFile != null) {
      client.sslContext(TrustedAuthorities.clientContext(authorityFile));
    }
    return client.build();
  }

  public Optional<String> token() throws IOException {
    if (tokenFile == null) {
      return Optional.ofNullable(System.getenv("TENURE_ADMIN_TOKEN"));
    }
    List<String> tokens = SecretFiles.linesOf(tokenFile);
    if (tokens.isEmpty()) {
      throw new IOException(tokenFile + " has no token");
    }
    return Optional.of(tokens.getFirst().split("\\s", 2)[0]);
  }
}
