package io.tenure.backup;

import io.tenure.admin.RestoreClient;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreHead.Stage;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.RestoreRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives one object of a live cluster the state that it has in a backup.
 *
 * @param dueAlarms null if the operator has not said
 */
record ObjectRestorer(
    BackupReader backup, RestoreClient target, DueAlarms dueAlarms, Consumer<String> progress) {
  private static final int UPLOADS_AT_ONCE = 4;

  /** What becomes of the backup's alarms whose time has passed. They may have rung meanwhile. */
  enum DueAlarms {
    RING,
    DROP
  }

  void restore(boolean forgetsKeys) throws BackupException, IOException, InterruptedException {
    ClusterMap cluster = ClusterMap.parseFrom(awaitEndOfCopying().getHistory());
    ClusterClient.requireServedFormat(cluster);
    backup.manifest.requireFormatIn(cluster);
    if (!forgetsKeys && !backup.manifest.isInThePastOf(cluster)) {
      throw new BackupException(
          "this backup may hold calls and messages that this cluster has never seen, or has given"
              + " up in a vouch, and a repeat of one would apply twice. Nothing was changed. Restore"
              + " the whole backup, or give --forget-keys if none of them can come again");
    }
    RestoreRequest.Builder request = RestoreRequest.newBuilder().setFormat(Formats.NEWEST);
    var object = new BackedUpObject(backup, target.object());
    progress.accept("The backup is sound: " + backup.manifest.summary() + ".");
    try (var files = new PieceFiles()) {
      object.forEachRow(
          files.scratch(),
          row -> {
            if (row.getKey().equals(AlarmTable.KEY)) {
              provideFor(AlarmTable.decode(row.getValue()).without(AlarmTable.SWEEP), request);
            }
            files.add(row);
          });
      int pieces = files.finish();
      if (pieces == 0) {
        throw new BackupException(
            "%s has no state in this backup, so nothing was changed".formatted(target.object()));
      } else if (pieces > RestorePieces.MOST) {
        throw new BackupException("the object is too large to be restored by itself");
      }
      upload(
          files,
          request
              .setPieces(pieces)
              .setLastEvent(object.lastEvent())
              .setErasures(object.erasures()));
    }
    progress.accept("Restored %s as of %s.".formatted(target.object(), backup.manifest.takenAt()));
  }

  /** Alarms go on ringing during the upload, so only the host can tell which are due at its end. */
  private void provideFor(AlarmTable alarms, RestoreRequest.Builder request)
      throws BackupException {
    if (dueAlarms == DueAlarms.DROP) {
      request.setDropsDueAlarms(true);
    } else if (dueAlarms == null) {
      List<AlarmTable.Entry> due = alarms.dueAt(System.currentTimeMillis());
      if (!due.isEmpty()) {
        throw mayHaveRung(describe(due));
      }
      alarms.dueAt(Long.MAX_VALUE).stream()
          .findFirst()
          .ifPresent(first -> request.setGiveUpAtMillis(first.nextMillis()));
    }
  }

  private static BackupException mayHaveRung(String alarms) {
    return new BackupException(
        "in the backup the object has alarms that may have rung since: %s. Give --due-alarms=ring or --due-alarms=drop"
            .formatted(alarms));
  }

  private static String describe(List<AlarmTable.Entry> alarms) {
    return alarms.stream()
        .limit(10)
        .map(it -> "'%s' at %s".formatted(it.name(), Instant.ofEpochMilli(it.setForMillis())))
        .collect(Collectors.joining(", "))
        .replaceAll("\\p{Cc}", "?");
  }

  private void upload(PieceFiles files, RestoreRequest.Builder request)
      throws BackupException, IOException, InterruptedException {
    int pieces = request.getPieces();
    RestoreRequest restore =
        request
            .setNumber(awaitEndOfCopying().getNumber() + 1)
            .setId(ThreadLocalRandom.current().nextLong())
            .build();
    var _ =
        Parallel.map(
            IntStream.range(0, pieces - 1).boxed().toList(),
            UPLOADS_AT_ONCE,
            index -> send(restore, files, index));
    progress.accept("Replacing the state. If this command ends now, the cluster may still finish.");
    RestoreHead head = send(restore, files, pieces - 1);
    while (head.getStage() != Stage.DONE) {
      head = requireOf(restore, ask(RestoreRequest.getDefaultInstance()));
    }
  }

  /** A host that is copying answers only when it has made progress, so this ends. */
  private RestoreHead awaitEndOfCopying() throws BackupException, InterruptedException {
    RestoreHead head;
    do {
      head = ask(RestoreRequest.getDefaultInstance());
    } while (RestorePieces.isDecided(head));
    return head;
  }

  private RestoreHead send(RestoreRequest restore, PieceFiles files, int index)
      throws BackupException, IOException, InterruptedException {
    return requireOf(
        restore, ask(restore.toBuilder().setIndex(index).setPiece(files.read(index)).build()));
  }

  private static RestoreHead requireOf(RestoreRequest restore, RestoreHead head)
      throws BackupException {
    if (head.getId() == restore.getId() && head.getMetDueAlarm()) {
      throw mayHaveRung("the first at " + Instant.ofEpochMilli(restore.getGiveUpAtMillis()));
    } else if (head.getNumber() != restore.getNumber()
        || head.getId() != restore.getId()
        || head.getStage() == Stage.NONE) {
      throw new BackupException("somebody else has deleted the object, or begun another restore");
    }
    return head;
  }

  private RestoreHead ask(RestoreRequest request) throws BackupException, InterruptedException {
    try {
      return target.ask(request);
    } catch (RestoreClient.Failed e) {
      throw new BackupException(e.getMessage());
    }
  }
}
