package io.tenure.backup;

import io.tenure.admin.AdminCredentials;
import io.tenure.security.Reloading;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How the two commands reach a cluster. */
final class ClusterOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:TENURE_URL:-http://127.0.0.1:7400}",
      description =
          "A node's HTTP address; with security on, a store's or a coordinator's. Further ones are"
              + " used if it fails. Default: TENURE_URL, or http://127.0.0.1:7400.")
  private List<URI> urls;

  @Mixin private AdminCredentials credentials;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      defaultValue = "45s",
      description = "Give up if a group cannot be reached for so long. Default: ${DEFAULT-VALUE}.")
  private Duration patience;

  ClusterClient connect() throws BackupException {
    try {
      return new ClusterClient(
          new HttpRelay(urls, credentials.newClient(), credentials.token()), patience);
    } catch (IOException | GeneralSecurityException e) {
      throw new BackupException(Reloading.reasonOf(e));
    }
  }
}
