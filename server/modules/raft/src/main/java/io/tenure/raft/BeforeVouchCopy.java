package io.tenure.raft;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.core.Calls.Checked;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Position;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.Terms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a replica's log and checkpoint before a leader that goes by an operator's word replaces
 * any of them.
 *
 * <p>If that word was false, they may be the only copy of acknowledged writes. A replica that can
 * prove so stops, with a {@link Divergence}. But a checkpoint cannot be compared with its entries,
 * and after a restart it does not know whether its last ones were committed. Both also happen after
 * a true word, when the group needs this replica, so it keeps a copy and goes on.
 *
 * <p>Only the raft loop calls this.
 */
final class BeforeVouchCopy {
  private static final Logger LOG = LoggerFactory.getLogger(BeforeVouchCopy.class);

  private final Engine engine;
  private final Supplier<Placement> placement;

  /** Nothing more needs copying for the leaders of this term or below. */
  private long settledTerm;

  BeforeVouchCopy(Engine engine, Supplier<Placement> placement) {
    this.placement = placement;
    this.engine = engine;
  }

  /** Begins the copy if it is needed. If this returns false, the call must be put off. */
  boolean isReadyFor(Checked fromLeader) {
    long leaderTerm = fromLeader.call().getTerm();
    if (leaderTerm <= settledTerm
        || leaderTerm < engine.term()
        || engine.transfers.isInstalling()) {
      return true;
    }
    Position last = engine.raft.log().end();
    if (last.index() == 0
        || last.term() == leaderTerm
        || !Terms.wasVouchedForBetween(0, leaderTerm)) {
      settledTerm = leaderTerm;
      return true;
    }
    if (!mayReplaceEntriesAtAWord(fromLeader, last)) {
      return true;
    }
    if (engine.raft.syncedIndex() == last.index()) {
      engine.aside(
          () -> {
            if (engine.completeLogFiles()
                && engine.checkpointer.tryBetweenCheckpoints(() -> copy(last))) {
              settledTerm = leaderTerm;
            }
          });
    }
    return false;
  }

  /**
   * The skip of a vouch is counted from where the two logs part. Their last terms may be close
   * together, if an operator has vouched on both sides of a partition.
   */
  private boolean mayReplaceEntriesAtAWord(Checked fromLeader, Position last) {
    LongPredicate isBeforeAVouch =
        index -> Terms.wasVouchedForBetween(engine.termAt(index), fromLeader.call().getTerm());
    if (fromLeader.call().getKind() != Call.Kind.INSTALL_CHECKPOINT) {
      Optional<Entry> first = fromLeader.entries().stream().filter(this::conflicts).findFirst();
      return first.isPresent() && isBeforeAVouch.test(first.get().index() - 1);
    }
    // Of two logs that end in the same term, one is the start of the other. Else they may part at
    // any entry, even one that only this replica's checkpoint has.
    long firstIndex = engine.raft.log().firstIndex();
    return last.term() != fromLeader.previous().term()
        && (isBeforeAVouch.test(engine.termAt(firstIndex - 1) > 0 ? firstIndex - 1 : firstIndex)
            || last.term() < placement.get().roundedTerm());
  }

  private boolean conflicts(Entry entry) {
    long ownTerm = engine.termAt(entry.index());
    return ownTerm > 0 && ownTerm != entry.term();
  }

  private void copy(Position last) {
    Path folder = engine.context.folder();
    Path copy =
        folder.resolveSibling(
            "before-vouch-%s-term-%s".formatted(folder.getFileName(), last.term()));
    Path partial = folder.resolve("before-vouch");
    try {
      if (Folders.exists(copy)) {
        return;
      }
      Folders.delete(partial);
      copyLog(folder.resolve("log"), partial.resolve("log"));
      linkCheckpoint(partial.resolve("checkpoints"));
      Folders.rename(partial, copy);
    } catch (IOException e) {
      throw DiskException.of(e);
    }
    LOG.warn(
        "Group {}: it has gone on at an operator's word, and this replica cannot tell whether that"
            + " lost writes. What it had, up to index {}, is kept in {}. Delete that folder if no"
            + " write is missing.",
        engine.context.group(),
        last.index(),
        copy);
  }

  /** Links would not do, since a log's files are changed in place. */
  private static void copyLog(Path from, Path to) throws IOException {
    Folders.create(to);
    for (Path file : Folders.list(from).reversed()) {
      Path copy = to.resolve(file.getFileName());
      try {
        Folders.sync(Files.copy(file, copy));
      } catch (NoSuchFileException _) {
        // The check below finds it gone.
      }
      if (!Folders.exists(file)) {
        // The checkpoint covers this file and the older ones. It may have been cut down by now.
        Files.deleteIfExists(copy);
        break;
      }
    }
    Folders.sync(to);
  }

  private void linkCheckpoint(Path checkpoints) throws IOException {
    engine.checkpointer.folder.readNewest(
        (from, _) -> {
          Path to = checkpoints.resolve(from.getFileName());
          Folders.create(to);
          for (Path file : Folders.list(from)) {
            Files.createLink(to.resolve(file.getFileName()), file);
          }
          Folders.sync(to);
        });
  }
}
