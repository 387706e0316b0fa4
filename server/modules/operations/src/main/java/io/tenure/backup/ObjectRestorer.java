package io.tenure.backup;

import io.tenure.admin.RestoreClient;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Entry;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Gives an object of a live cluster the state that some object has in a backup.
 *
 * @param dueAlarms null if the operator has not said
 */
record ObjectRestorer(
    StateTable states, DueAlarms dueAlarms, boolean forgetsKeys, Scratch scratch) {
  /** Throws what {@link #restore} would for these alarms. Returns whether it has any state. */
  boolean check(String object, boolean isCopy) throws BackupException, IOException {
    boolean[] hasState = {false};
    states
        .object(object)
        .forEachRow(
            row -> {
              hasState[0] = true;
              if (row.getKey().equals(AlarmTable.KEY) && !isCopy) {
                provideFor(object, row, RestoreRequest.newBuilder());
              }
            });
    return hasState[0];
  }

  /**
   * If the target has another name, it must not exist, and gets no alarms. Those would repeat the
   * original's work.
   *
   * @param identity has the id and the run, which the object's record of the restore gets
   */
  void restore(
      String object, RestoreClient target, RestoreRequest identity, Runnable beforeDecision)
      throws BackupException, IOException, InterruptedException {
    boolean isCopy = !object.equals(target.object());
    RestoreHead head = StateUpload.awaitEndOfCopying(target);
    ClusterMap cluster = ClusterMap.parseFrom(head.getHistory());
    ClusterClient.requireServedFormat(cluster);
    states.manifest().requireFormatIn(cluster);
    Jurisdictions borders = Jurisdictions.in(cluster);
    if (!borders.of(object).equals(borders.of(target.object()))) {
      throw new BackupException(
          "a copy must lie in the same jurisdiction as its original. Nothing was changed");
    }
    requireJurisdictionOf(object, borders);
    if (!forgetsKeys && !isCopy && !states.manifest().isInThePastOf(cluster)) {
      throw new BackupException(
          "this backup may hold calls and messages that this cluster has never seen, or has given"
              + " up in a vouch, and a repeat of one would apply twice. Nothing was changed. Restore"
              + " the whole backup, or give --forget-keys if none of them can come again");
    }
    BackedUpObject past = states.object(object);
    boolean isForeign =
        !states.manifest().cluster().equals(cluster.getCluster())
            && !states.manifest().isInThePastOf(cluster);
    RestoreHead original = isCopy ? StateUpload.awaitEndOfCopying(target.forObject(object)) : head;
    if (isForeign && original.getErasures() > original.getImportedErasures()) {
      throw new BackupException(
          "%s has been erased here, and another history's state may be from before that. Nothing was changed"
              .formatted(LiveRestore.printable(object)));
    } else if (isCopy && past.erasures() < original.getErasures()) {
      throw new BackupException(
          LiveRestore.printable(object) + " has been erased since then, so nothing was changed");
    }
    // Another history's count of erasures says nothing about those of this one.
    RestoreRequest.Builder request =
        identity.toBuilder()
            .setNumber(head.getNumber() + 1)
            .setLastEvent(past.lastEvent())
            .setErasures(isCopy || isForeign ? head.getErasures() : past.erasures())
            .setOnlyCreates(isCopy);
    try (var files = new PieceFiles(scratch)) {
      past.forEachRow(
          row -> {
            if (!row.getKey().equals(AlarmTable.KEY)) {
              files.add(row);
            } else if (!isCopy) {
              provideFor(object, row, request);
              files.add(row);
            }
          });
      if (!new StateUpload(target, files).tryToRun(request, beforeDecision)) {
        throw new BackupException(target.object() + " exists already, and was left as it is");
      }
    }
  }

  /** As for a whole cluster, an object that lay within a jurisdiction goes nowhere else. */
  private void requireJurisdictionOf(String object, Jurisdictions borders) throws BackupException {
    for (Manifest.Source shard : states.manifest().shards()) {
      if (ObjectNames.hasPrefix(object, shard.prefix())) {
        RestorePlan.requireJurisdictionOf(shard, borders);
      }
    }
  }

  /** Alarms go on ringing during the upload, so only the host can tell which are due at its end. */
  private void provideFor(String object, Entry row, RestoreRequest.Builder request)
      throws BackupException {
    AlarmTable alarms = AlarmTable.decode(row.getValue()).without(AlarmTable.SWEEP);
    if (dueAlarms == DueAlarms.DROP) {
      request.setDropsDueAlarms(true);
    } else if (dueAlarms == null) {
      List<AlarmTable.Entry> due = alarms.dueAt(System.currentTimeMillis());
      if (!due.isEmpty()) {
        throw mayHaveRung(object, describe(due));
      }
      alarms.dueAt(Long.MAX_VALUE).stream()
          .findFirst()
          .ifPresent(first -> request.setGiveUpAtMillis(first.nextMillis()));
    }
  }

  static BackupException mayHaveRung(String object, String alarms) {
    return new BackupException(
        "%s had alarms that may have rung since: %s. Give --due-alarms=ring or --due-alarms=drop"
            .formatted(object, alarms));
  }

  private static String describe(List<AlarmTable.Entry> alarms) {
    return alarms.stream()
        .limit(10)
        .map(it -> "'%s' at %s".formatted(it.name(), Instant.ofEpochMilli(it.setForMillis())))
        .collect(Collectors.joining(", "))
        .replaceAll("\\p{Cc}", "?");
  }
}
