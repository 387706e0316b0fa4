package io.tenure.backup;

import io.tenure.store.shard.backups.PieceState;
import io.tenure.wire.Entry;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Finds the independent calls whose turns a host may hold after a restore, because the backup lacks
 * the secret behind {@code randomId()}. A callee keeps its answer until the alarm, hook or message
 * that has called it is finished. Such a turn runs again, and an id among its call's arguments is
 * then another.
 */
final class UnfinishedCalls {
  private static final int MOST_NAMED = 1000;

  private UnfinishedCalls() {}

  /** Empty if the backup has the secret, is older than random ids, or has no such call. */
  static Optional<String> dangerIn(BackupReader backup)
      throws BackupException, IOException, InterruptedException {
    Manifest manifest = backup.manifest;
    if (!manifest.hasLostIdSecret()) {
      return Optional.empty();
    }
    Set<String> callees = new ConcurrentSkipListSet<>();
    backup.forEachPage(
        manifest.shards(),
        (_, page) ->
            page.getPiecesList().stream()
                .filter(UnfinishedCalls::keepsAnAnswer)
                .map(ObjectPiece::getObject)
                .forEach(callees::add));
    if (callees.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "Unfinished alarms, hooks or messages have made independent calls to %d objects. A turn that draws a random id before such a call is held. The objects are %s."
            .formatted(callees.size(), callees.stream().limit(MOST_NAMED).toList())
            .replaceAll("\\p{Cc}", "?"));
  }

  private static boolean keepsAnAnswer(ObjectPiece piece) {
    for (Entry row : PieceState.of(piece)) {
      if (StateKeys.isLasting(row.getKey()) && row.getKey().byteAt(0) == StateKeys.KEPT_ANSWER) {
        return true;
      }
    }
    return false;
  }
}
