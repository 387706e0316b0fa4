package io.tenure.backup;

import io.tenure.admin.AdminCredentials;
import io.tenure.admin.Founder;
import io.tenure.admin.RestoreClient;
import io.tenure.security.Reloading;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How the two commands reach a cluster. */
public final class ClusterOptions {
  /** A node without a map asks for one every 2 s at least, and then reports within a second. */
  private static final Duration TIME_TO_JOIN = Duration.ofSeconds(4);

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:TENURE_URL:-http://127.0.0.1:7400}",
      description =
          "A node's HTTP address. Imports and single objects need an edge's. With security on, all else needs a store's or a coordinator's. Further ones are"
              + " used if it fails. Default: TENURE_URL, or http://127.0.0.1:7400.")
  private List<URI> urls;

  @Mixin private AdminCredentials credentials;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      defaultValue = "45s",
      description = "Give up if a group cannot be reached for so long. Default: ${DEFAULT-VALUE}.")
  private Duration patience;

  /**
   * Founds the cluster first, if its nodes are still waiting for that. Their flag alone must found
   * nothing, because it may have been left in the configuration of a cluster that serves.
   */
  ClusterClient connectToRestore() throws BackupException, InterruptedException {
    ClusterClient client = connect();
    Founder.Cluster cluster;
    try {
      cluster = Founder.at(urls, _ -> credentials, /* isForRestore= */ true).found(patience);
    } catch (Founder.NotFounded e) {
      throw new BackupException(e.getMessage());
    }
    if (cluster.isNew()) {
      System.out.printf(
          "Founded the cluster. Give every node --cluster-id=%s in place of --await-restore.%n",
          cluster.id());
      awaitRunningNodes(client);
    }
    return client;
  }

  /** Objects stay where they are put, so a store that joined a moment later would get none. */
  private static void awaitRunningNodes(ClusterClient client)
      throws BackupException, InterruptedException {
    client.awaitStart(System.out::println);
    int joined;
    do {
      joined = client.currentLayout().map().getNodesCount();
      Thread.sleep(TIME_TO_JOIN);
    } while (client.currentLayout().map().getNodesCount() > joined);
  }

  public Duration patience() {
    return patience;
  }

  public RestoreClient connectToEdges() {
    return new RestoreClient("", urls, credentials, patience);
  }

  public static String idOf(RestoreClient cluster) throws BackupException, InterruptedException {
    try {
      return cluster.clusterId();
    } catch (RestoreClient.Failed e) {
      throw new BackupException(e.getMessage());
    }
  }

  ClusterClient connect() throws BackupException {
    try {
      return new ClusterClient(
          new HttpRelay(urls, credentials.newClient(), credentials.token()), patience);
    } catch (IOException | GeneralSecurityException e) {
      throw new BackupException(Reloading.reasonOf(e));
    }
  }
}
