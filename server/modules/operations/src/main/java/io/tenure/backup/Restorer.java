package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Question;
import io.tenure.wire.Restore;
import io.tenure.wire.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Fills a cluster that awaits a restore, and then opens it. Every step can be repeated, and the
 * cluster serves nothing before the last, so a restore that is cut short is simply run again.
 */
record Restorer(BackupReader backup, ClusterClient cluster, Consumer<String> progress) {
  private static final Duration POLL = Duration.ofMillis(200);

  /** The coordinator makes its last shards up to 90 s after the first stores arrive. */
  private static final Duration LONGEST_WAIT_FOR_SHARDS = Duration.ofMinutes(2);

  /** What the operator has said that the new cluster is for. */
  enum Purpose {
    /** It may be a copy beside the live cluster, so it rings no alarm and starts no effect. */
    UNSTATED,
    COPY,
    REPLACEMENT
  }

  /**
   * @param isLatest whether the backup was asked for as an archive's latest moment
   */
  void restore(Map<String, String> renaming, Purpose stated, boolean isLatest, ServingHosts hosts)
      throws BackupException, IOException, InterruptedException {
    Manifest manifest = backup.manifest;
    cluster.awaitStart(progress);
    Layout layout = cluster.currentLayout();
    requireAwaitingCluster(layout.map());
    manifest.requireFormatIn(layout.map());
    Restore begun = layout.map().getRestore();
    boolean hasBegun = !begun.getBackup().isEmpty();
    Restore wanted = hasBegun ? begun : RestorePlan.propose(manifest, awaitShards(), renaming);
    RestorePlan.requireSame(wanted, manifest, renaming);
    if (begun.getIsComplete()) {
      boolean wouldRelease = begun.getHoldsWork() && stated == Purpose.REPLACEMENT;
      settleHold(begun, wouldRelease ? safePurposeFor(stated) : stated);
      progress.accept(
          "Nothing was changed: this cluster took this backup earlier, and has kept what was written"
              + " since. To go back to the backup, start a new cluster with --await-restore.");
      requireRunnableCode(hosts.await());
      return;
    }
    requireLater(Math.max(layout.map().getGeneration(), presentGeneration()));
    // Nothing is begun with a damaged backup, so the cluster can still take another.
    MovedObjects moved = backup.verify();
    progress.accept("The backup is sound: " + manifest.summary() + ".");
    Purpose purpose = safePurposeFor(stated);
    if (!hasBegun) {
      // A jurisdiction may have been declared while the backup was read.
      wanted = RestorePlan.propose(manifest, cluster.currentLayout(), renaming);
      begun =
          request(
              withHoldFor(purpose, wanted)
                  .setWasLatest(isLatest)
                  .setIdSecret(ByteString.fromHex(manifest.idSecret()))
                  .setHasLostIdSecret(manifest.mayHaveLostIds())
                  .setSourceCluster(manifest.cluster())
                  .addAllAncestors(manifest.ancestorsOfItsRestore())
                  .addAllSourcePositions(manifest.positions())
                  .build(),
              state -> !state.getBackup().isEmpty());
    }
    RestorePlan.requireSame(begun, manifest, renaming);
    if (!begun.getIsComplete()) {
      RestorePlan.requireAllJurisdictions(begun, cluster.currentLayout());
      fill(begun, moved);
      Restore.Builder last = withHoldFor(purpose, begun);
      begun = request(last.setIsComplete(true).build(), Restore::getIsComplete);
    }
    long generation = cluster.currentLayout().map().getGeneration();
    Optional<ServingHosts.Lack> lack = hosts.await();
    progress.accept(
        "Restored%s as generation %d."
            .formatted(lack.isEmpty() ? ". The cluster serves," : ",", generation));
    lack.filter(it -> !it.needsOperator()).map(ServingHosts.Lack::sentence).ifPresent(progress);
    settleHold(begun, purpose);
    requireRunnableCode(lack);
  }

  private static void requireRunnableCode(Optional<ServingHosts.Lack> lack) throws BackupException {
    if (lack.isPresent() && lack.get().needsOperator()) {
      throw new BackupException(
          "the restore is complete, but its objects are not served. " + lack.get().sentence());
    }
  }

  private Purpose safePurposeFor(Purpose stated)
      throws BackupException, IOException, InterruptedException {
    if (backup.manifest.hasLostIdSecret()) {
      progress.accept(
          "This backup lacks the secret behind randomId(). A call that was under way at %s draws other ids if its client repeats it, and fails if it then calls independently."
              .formatted(backup.manifest.takenAt()));
    }
    Optional<String> danger = UnfinishedCalls.dangerIn(backup);
    if (danger.isEmpty()) {
      return stated;
    }
    progress.accept(danger.get());
    if (stated == Purpose.REPLACEMENT) {
      throw new BackupException(
          "nothing was changed. Give --hold in place of --replace, look at those objects, and then give --release");
    }
    return Purpose.COPY;
  }

  /** A restore that was begun as a copy stays one, unless the operator says otherwise. */
  private Restore.Builder withHoldFor(Purpose purpose, Restore earlier) {
    boolean heldMessages = earlier.getHoldsWork() && !earlier.getLetsMessagesPass();
    return earlier.toBuilder()
        .setHoldsWork(purpose != Purpose.REPLACEMENT)
        .setLetsMessagesPass(purpose == Purpose.UNSTATED && !heldMessages);
  }

  /** Another command may have completed the restore, for another purpose. */
  private void settleHold(Restore complete, Purpose purpose)
      throws BackupException, InterruptedException {
    if (complete.getHoldsWork() && purpose == Purpose.REPLACEMENT) {
      release();
    } else if (purpose == Purpose.COPY
        && (!complete.getHoldsWork() || complete.getLetsMessagesPass())) {
      throw new BackupException(
          "this cluster took this backup earlier, and some of its pending work has run already."
              + " To hold all of it, start a new cluster with --await-restore");
    } else if (complete.getHoldsWork()) {
      progress.accept(
          "Its %s and effects are held. If it replaces the cluster that was backed up, let them run with ./tenure restore PLACE --release."
              .formatted(complete.getLetsMessagesPass() ? "alarms" : "alarms, messages"));
    }
  }

  void release() throws BackupException, InterruptedException {
    release(backup.manifest.id()::equals);
  }

  /** Takes a test of the id of the backup that the cluster has been given. */
  void release(Predicate<String> isMeant) throws BackupException, InterruptedException {
    Restore present = cluster.currentLayout().map().getRestore();
    if (!present.getIsComplete() || !isMeant.test(present.getBackup())) {
      throw new BackupException("this cluster has not been restored from this backup");
    }
    request(
        present.toBuilder().clearHoldsWork().setIsRelease(true).build(),
        state -> !state.getHoldsWork());
    progress.accept("The cluster's alarms, messages and effects run.");
  }

  private static long presentGeneration() {
    return Generations.foundedAt(System.currentTimeMillis());
  }

  private static void requireAwaitingCluster(ClusterMap map) throws BackupException {
    if (map.getGeneration() == 0) {
      throw new BackupException(
          "a backup goes only into a new cluster whose coordinators were first started with"
              + " --await-restore, and this is not one");
    }
  }

  private void requireLater(long generation) throws BackupException {
    if (generation <= backup.manifest.generation()) {
      throw new BackupException(
          "this cluster's generation would not be later than the backup's, so its epochs would not"
              + " be higher. Check the clocks");
    }
  }

  /** Objects stay where they are put, so a shard that came later would stay empty. */
  private Layout awaitShards() throws BackupException, InterruptedException {
    if (!hasAllShards(cluster.layout())) {
      progress.accept("Waiting for the cluster to lay out its shards.");
      await(Restorer::hasAllShards, LONGEST_WAIT_FOR_SHARDS);
    }
    Layout layout = cluster.layout();
    if (!layout.isLaidOut()) {
      throw new BackupException("this cluster has no shards yet. See ./tenure status");
    }
    return layout;
  }

  private static boolean hasAllShards(Layout layout) {
    long stores =
        layout.map().getNodesList().stream()
            .filter(node -> node.getRolesList().contains(Role.STORE))
            .filter(node -> node.getState() == NodeInfo.State.SERVING)
            .count();
    return layout.isLaidOut()
        && layout.groups(Group.Kind.SHARD).stream()
                .filter(it -> it.getJurisdiction().isEmpty())
                .count()
            >= stores
        && layout.map().getGroupsList().stream().allMatch(Group::getFounded);
  }

  private void fill(Restore begun, MovedObjects moved)
      throws BackupException, IOException, InterruptedException {
    for (Restore.Destination to : begun.getDestinationsList()) {
      progress.accept(
          to.getJurisdiction().isEmpty()
              ? "Region %s goes to region %s, shards %s."
                  .formatted(to.getOldRegion(), to.getRegion(), to.getShardsList())
              : "Its objects of jurisdiction %s go to shards %s."
                  .formatted(to.getJurisdiction(), to.getShardsList()));
    }
    Manifest manifest = backup.manifest;
    Layout layout = cluster.currentLayout();
    var sender =
        new PageSender(
            cluster,
            layout,
            new RestorePlan(manifest, begun),
            moved,
            manifest.takenAtMillis(),
            System.currentTimeMillis());
    backup.forEachPage(manifest.shards(), sender::sendObjects);
    progress.accept("The objects are in place.");
    // A name keeps its first home, so the shard that has an object outranks the old directory.
    backup.forEachPage(manifest.partitions(), (_, page) -> sender.sendHomes(page));
  }

  /** Asks the coordinator for a step, until the map has taken it or another in its place. */
  private Restore request(Restore wanted, Predicate<Restore> isTaken)
      throws BackupException, InterruptedException {
    long deadlineNanos = System.nanoTime() + cluster.patience().toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Question.Builder question =
          Question.newBuilder().setRestore(wanted.toBuilder().setGeneration(presentGeneration()));
      Restore state = cluster.askLeader(Layout.MAP_GROUP, question).getRestore();
      if (isTaken.test(state)) {
        return state;
      }
      Thread.sleep(POLL);
    }
    throw new BackupException("the coordinators cannot change the map. See ./tenure status");
  }

  private boolean await(Predicate<Layout> condition, Duration longest)
      throws BackupException, InterruptedException {
    long deadlineNanos = System.nanoTime() + longest.toNanos();
    while (!condition.test(cluster.layout())) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
