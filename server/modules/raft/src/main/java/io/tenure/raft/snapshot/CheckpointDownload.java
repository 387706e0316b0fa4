package io.tenure.raft.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.flow.Limiter;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.ReplicaContext;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.core.Checksums;
import io.tenure.wire.CheckpointMessage;
import io.tenure.wire.CheckpointMessage.Damaged;
import io.tenure.wire.CheckpointMessage.File;
import io.tenure.wire.CheckpointMessage.Listing;
import io.tenure.wire.CheckpointMessage.ListingWanted;
import io.tenure.wire.CheckpointMessage.Piece;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches one checkpoint from one peer and checks it, on a background thread. It asks again for
 * whatever is lost, for as long as it is not cancelled. Any thread may call its other methods.
 */
final class CheckpointDownload implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);

  /** Silence is counted in polls, so that a process which was frozen does not blame the link. */
  private static final long POLL_MILLIS = 100;

  private static final long PATIENCE_FOR_LISTING_NANOS = Duration.ofSeconds(2).toNanos();

  /** More than a full window of pieces. */
  private static final int MOST_WAITING_MESSAGES = 256;

  enum Stage {
    FETCHING,
    CHECKING,
    READY,
    /** Cancelled, or the files were not sound. */
    ABANDONED
  }

  final String peer;
  final Checkpoint checkpoint;
  final Path folder;
  private final ReplicaContext context;
  private final FailureLatch latch;
  private final BlockingQueue<CheckpointMessage> inbox = new LinkedBlockingQueue<>();
  private final Limiter room;
  private volatile Stage stage = Stage.FETCHING;
  private volatile boolean isCancelled;
  private volatile List<File> files = List.of();
  private volatile long fetchedBytes;

  CheckpointDownload(
      ReplicaContext context, FailureLatch latch, String peer, Checkpoint checkpoint, Path folder) {
    this.context = context;
    this.room = context.shared().inboxBudget().newLimiter(MOST_WAITING_MESSAGES);
    this.latch = latch;
    this.peer = peer;
    this.checkpoint = checkpoint;
    this.folder = folder;
  }

  Stage stage() {
    return stage;
  }

  /** Once it is ready, this gives each of its files a second name there. */
  void linkInto(Path other) throws IOException {
    for (File file : files) {
      Files.createLink(other.resolve(file.getName()), folder.resolve(file.getName()));
    }
  }

  long fetchedBytes() {
    return fetchedBytes;
  }

  long totalBytes() {
    return files.stream().mapToLong(File::getSizeBytes).sum();
  }

  void receive(String from, CheckpointMessage message) {
    if (from.equals(peer) && message.getIndex() == checkpoint.index()) {
      offer(message);
    }
  }

  /** A piece that is dropped is asked for again. */
  private synchronized void offer(CheckpointMessage message) {
    long bytes = message.getSerializedSize();
    if (stage == Stage.FETCHING && (inbox.isEmpty() || room.hasRoomFor(bytes))) {
      room.acquire(bytes);
      inbox.add(message);
    }
  }

  private synchronized void end(Stage last) {
    stage = last;
    inbox.forEach(message -> room.release(message.getSerializedSize()));
    inbox.clear();
  }

  /** What has been fetched stays on disk. */
  void cancel() {
    isCancelled = true;
  }

  void send(CheckpointMessage.Builder message) {
    message.setIndex(checkpoint.index());
    context.send(peer, RaftMessage.newBuilder().setCheckpoint(message));
  }

  @Override
  public void run() {
    boolean isSound = false;
    try {
      fetch(listing());
      stage = Stage.CHECKING;
      isSound = check();
    } catch (CancellationException | InterruptedException _) {
      // The next download goes on from what is on disk.
    } catch (IOException | RuntimeException e) {
      latch.blow(e);
    } finally {
      end(isSound ? Stage.READY : Stage.ABANDONED);
    }
  }

  private Listing listing() throws InterruptedException {
    CheckpointMessage answer;
    do {
      askForListing();
      answer = await(CheckpointMessage::hasListing, PATIENCE_FOR_LISTING_NANOS);
    } while (answer == null);
    return answer.getListing();
  }

  private void askForListing() {
    send(CheckpointMessage.newBuilder().setListingWanted(ListingWanted.getDefaultInstance()));
  }

  /** What came from earlier leaders is of use only if one of them leads again. */
  static void deleteOtherDownloadsUnlessRoomFor(long bytes, Path folder) throws IOException {
    if (folder.toFile().getUsableSpace() / 2 < bytes) {
      for (Path other : Folders.list(folder.getParent())) {
        if (!other.equals(folder)) {
          Folders.delete(other);
        }
      }
    }
  }

  private void fetch(Listing listing) throws IOException, InterruptedException {
    try (PartialCheckpoint partial = new PartialCheckpoint(folder, listing)) {
      long bytes = listing.getFilesList().stream().mapToLong(partial::heldBytes).sum();
      fetchedBytes = bytes;
      files = listing.getFilesList();
      LOG.info(
          "Group {}: fetching a checkpoint of {} bytes from {}, of which {} are here already",
          context.group(),
          totalBytes(),
          peer,
          bytes);
      deleteOtherDownloadsUnlessRoomFor(totalBytes() - bytes, folder);
      PieceRequests requests = new PieceRequests(files, partial::heldBytes);
      while (!requests.isDone()) {
        requests.due(now()).forEach(it -> send(CheckpointMessage.newBuilder().setPieceWanted(it)));
        CheckpointMessage answer =
            await(it -> isIntactPiece(it) || isOtherListing(it, listing), requests.patienceNanos());
        if (answer == null) {
          requests.timedOut();
          // The peer may have made the checkpoint again, from other files.
          askForListing();
        } else if (answer.hasListing()) {
          throw new CancellationException();
        } else if (requests.arrived(answer.getPiece(), now())) {
          partial.write(answer.getPiece());
          bytes += answer.getPiece().getData().size();
          fetchedBytes = bytes;
        }
      }
    }
  }

  /** Damage here says nothing about this replica's own files, so it costs only the download. */
  private boolean check() throws IOException {
    try {
      CheckpointFiles.verify(context.shared().rocks(), folder, checkpoint);
      return true;
    } catch (DiskException e) {
      if (isCancelled) {
        return false; // The folder may be another download's by now.
      }
      Folders.delete(folder);
      if (!e.isDamage()) {
        throw e;
      }
      LOG.warn(
          "Group {}: the checkpoint from {} is damaged: {}", context.group(), peer, e.getMessage());
      send(CheckpointMessage.newBuilder().setDamaged(Damaged.getDefaultInstance()));
      return false;
    }
  }

  /** Returns null if the peer has fallen silent. */
  private CheckpointMessage await(Predicate<CheckpointMessage> wanted, long patienceNanos)
      throws InterruptedException {
    int silentPolls = 0;
    while (MILLISECONDS.toNanos(silentPolls * POLL_MILLIS) < patienceNanos) {
      if (isCancelled || latch.isBlown()) {
        throw new CancellationException();
      }
      CheckpointMessage message = inbox.poll(POLL_MILLIS, MILLISECONDS);
      if (message != null) {
        room.release(message.getSerializedSize());
      }
      if (message == null) {
        silentPolls++;
      } else if (wanted.test(message)) {
        return message;
      }
    }
    return null;
  }

  private static boolean isIntactPiece(CheckpointMessage message) {
    Piece piece = message.getPiece();
    return message.hasPiece() && piece.getChecksum() == Checksums.of(piece.getData());
  }

  private static boolean isOtherListing(CheckpointMessage message, Listing listing) {
    return message.hasListing() && !message.getListing().equals(listing);
  }

  private long now() {
    return context.loop().nanoTime();
  }
}
