package io.tenure.backup;

import io.tenure.admin.RestoreClient;
import io.tenure.wire.Formats;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreHead.Stage;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.RestoreRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.stream.IntStream;

/** Replaces the state of one object of a live cluster with some pieces. */
public record StateUpload(RestoreClient target, PieceFiles files) {
  private static final int UPLOADS_AT_ONCE = 4;

  /** A host that is copying answers only when it has made progress, so this ends. */
  public static RestoreHead awaitEndOfCopying(RestoreClient target)
      throws BackupException, InterruptedException {
    RestoreHead head;
    do {
      head = ask(target, RestoreRequest.getDefaultInstance());
    } while (RestorePieces.isDecided(head));
    return head;
  }

  /**
   * Returns true once the object has the new state, and false if it was only to be created, and
   * exists.
   *
   * @param request has the restore's number and id, and its terms
   * @param beforeDecision runs just before the piece that decides the restore is sent
   */
  public boolean tryToRun(RestoreRequest.Builder request, Runnable beforeDecision)
      throws BackupException, IOException, InterruptedException {
    int pieces = files.finish();
    if (pieces > RestorePieces.MOST) {
      throw new BackupException("the object is too large to be restored by itself");
    }
    RestoreRequest restore = request.setFormat(Formats.NEWEST).setPieces(pieces).build();
    if (pieces > 1
        && (send(restore, 0).getMetState()
            || Parallel.map(
                    IntStream.range(1, pieces - 1).boxed().toList(),
                    UPLOADS_AT_ONCE,
                    index -> send(restore, index))
                .stream()
                .anyMatch(RestoreHead::getMetState))) {
      return false;
    }
    beforeDecision.run();
    RestoreHead head = send(restore, pieces - 1);
    while (head.getStage() != Stage.DONE && !head.getMetState()) {
      head = requireOf(restore, ask(target, RestoreRequest.getDefaultInstance()));
    }
    return !head.getMetState();
  }

  private RestoreHead send(RestoreRequest restore, int index)
      throws BackupException, IOException, InterruptedException {
    return requireOf(
        restore,
        ask(target, restore.toBuilder().setIndex(index).setPiece(files.read(index)).build()));
  }

  private RestoreHead requireOf(RestoreRequest restore, RestoreHead head) throws BackupException {
    if (head.getMetState()) {
      return head;
    } else if (head.getId() == restore.getId() && head.getMetDueAlarm()) {
      throw ObjectRestorer.mayHaveRung(
          target.object(), "the first at " + Instant.ofEpochMilli(restore.getGiveUpAtMillis()));
    } else if (head.getNumber() != restore.getNumber()
        || head.getId() != restore.getId()
        || head.getStage() == Stage.NONE) {
      throw new BackupException(
          "somebody else has deleted %s, or begun another restore".formatted(target.object()));
    }
    return head;
  }

  public static RestoreHead ask(RestoreClient target, RestoreRequest request)
      throws BackupException, InterruptedException {
    try {
      return target.ask(request);
    } catch (RestoreClient.Failed e) {
      throw new BackupException(e.getMessage());
    }
  }
}
