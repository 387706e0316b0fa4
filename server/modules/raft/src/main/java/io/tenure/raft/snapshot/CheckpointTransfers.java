package io.tenure.raft.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.CatchUp;
import io.tenure.raft.Checkpointer;
import io.tenure.raft.Engine;
import io.tenure.raft.ReplicaContext;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.snapshot.CheckpointDownload.Stage;
import io.tenure.wire.CheckpointMessage;
import io.tenure.wire.CheckpointMessage.Checking;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints on their way to or from this replica. Only the raft loop calls it.
 *
 * <p>A leader that has compacted what a follower needs offers its checkpoint, and repeats the offer
 * with each heartbeat. The follower fetches, checks and installs the files, and answers only the
 * first offer after that. So there is no time limit for a large shard, a slow disk or a pause to
 * run into.
 */
public final class CheckpointTransfers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTransfers.class);
  private static final long STOP_WITHOUT_OFFERS_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int STOP_SECONDS = 10;

  private final Engine engine;
  private final ReplicaContext context;
  private final Path incoming;
  private final Checkpointer checkpointer;
  private final AtomicBoolean verifying = new AtomicBoolean();
  private final CatchUpMeter meter = new CatchUpMeter();

  /** Whatever touches the incoming files runs in the background, one task after another. */
  private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

  private CheckpointDownload download;
  private long offeredNanos;
  private boolean hasIncomingFiles;
  private boolean isInstalling;

  public CheckpointTransfers(Engine engine) {
    this.engine = engine;
    this.context = engine.context;
    this.checkpointer = engine.checkpointer;
    this.incoming = context.folder().resolve("incoming");
    this.hasIncomingFiles = !Files.notExists(incoming);
  }

  /** The replica's leader has offered it, and the replica's log does not lead up to it. */
  public void offered(String peer, Checkpoint offer) {
    if (!isInstalling
        && downloadOf(offer, peer).stage() == Stage.READY
        && checkpointer.tryToMakeWayForOneFetched()) {
      install(download);
    }
    if (download != null && (isInstalling || download.stage() == Stage.CHECKING)) {
      download.send(CheckpointMessage.newBuilder().setChecking(Checking.getDefaultInstance()));
    }
  }

  public void receive(String peer, CheckpointMessage message) {
    switch (message.getContentCase()) {
      case LISTING_WANTED, PIECE_WANTED -> {
        checkpointer.retention.fetching(peer, now());
        context
            .shared()
            .checkpointSender()
            .serve(
                checkpointer.folder,
                message,
                answer -> context.send(peer, RaftMessage.newBuilder().setCheckpoint(answer)),
                this::beginToVerifyOwn);
      }
      case CHECKING -> checkpointer.retention.fetching(peer, now());
      case DAMAGED -> beginToVerifyOwn();
      case LISTING, PIECE -> {
        if (download != null) {
          download.receive(peer, message);
        }
      }
      case CONTENT_NOT_SET -> {}
    }
  }

  public boolean isInstalling() {
    return isInstalling;
  }

  /** A leader says how much of its log is committed. */
  public void heardOfCommit(long committedIndex) {
    meter.heardOfCommit(committedIndex);
  }

  /** The replica is being sent the log, so whatever it has fetched is installed or not needed. */
  public void followsTheLog() {
    if (hasIncomingFiles) {
      hasIncomingFiles = false;
      stopDownload();
      inTurn(this::deleteIncomingFiles);
    }
  }

  public void tick() {
    if (now() - offeredNanos > STOP_WITHOUT_OFFERS_NANOS) {
      stopDownload();
    }
    Optional<CatchUp> before = catchUp();
    long appliedIndex = engine.lastApplied();
    if (download == null || download.checkpoint.index() <= appliedIndex) {
      meter.observeLog(Math.max(appliedIndex, engine.appliedIndex()), now());
    } else if (download.stage() == Stage.FETCHING || download.stage() == Stage.ABANDONED) {
      meter.observeFetching(download.fetchedBytes(), download.totalBytes(), now());
    } else {
      meter.observeChecking(download.totalBytes(), now());
    }
    if (!before.map(CatchUp::stage).equals(catchUp().map(CatchUp::stage))) {
      LOG.info(
          "Group {}: {}",
          context.group(),
          catchUp().map(CatchUp::describe).orElse("It has caught up."));
    }
  }

  /** As of the last tick. Empty if the replica keeps up with its leader. */
  public Optional<CatchUp> catchUp() {
    return meter.catchUp();
  }

  /**
   * Waits for the background work, so that the next start has the files to itself. Only a check can
   * outlast the wait, and that does nothing but read.
   */
  @Override
  public void close() {
    stopDownload();
    lastTask.copy().completeOnTimeout(null, STOP_SECONDS, TimeUnit.SECONDS).join();
  }

  private CheckpointDownload downloadOf(Checkpoint offer, String peer) {
    offeredNanos = now();
    if (download == null
        || download.stage() == Stage.ABANDONED
        || !download.peer.equals(peer)
        || !download.checkpoint.equals(offer)) {
      stopDownload();
      // Replicas share no files. Each has a folder, in case leadership comes back to it.
      Path folder = incoming.resolve(HexFormat.of().formatHex(peer.getBytes(UTF_8)));
      download = new CheckpointDownload(context, engine.latch, peer, offer, folder);
      hasIncomingFiles = true;
      inTurn(download);
    }
    return download;
  }

  private void stopDownload() {
    if (download != null) {
      download.cancel();
      download = null;
    }
  }

  private void install(CheckpointDownload from) {
    isInstalling = true;
    inTurn(
        () -> {
          try {
            checkpointer.install(from.checkpoint, from::linkInto, () -> isInstalling = false);
          } catch (IOException e) {
            engine.latch.blow(e);
          }
        });
  }

  private void inTurn(Runnable task) {
    lastTask =
        lastTask
            .thenRunAsync(task, context.shared().background())
            .exceptionally(
                failure -> {
                  engine.latch.blow(failure.getCause());
                  return null;
                });
  }

  private void deleteIncomingFiles() {
    try {
      Folders.delete(incoming);
    } catch (IOException e) {
      engine.latch.blow(e);
    }
  }

  private void beginToVerifyOwn() {
    if (!verifying.getAndSet(true)) {
      context.shared().background().execute(this::verifyOwn);
    }
  }

  /** Otherwise a damaged checkpoint would be sent, refused and sent again, for ever. */
  private void verifyOwn() {
    try {
      checkpointer.folder.readNewest(
          (folder, checkpoint) ->
              CheckpointFiles.verify(context.shared().rocks(), folder, checkpoint));
    } catch (IOException | DiskException e) {
      engine.latch.blow(e);
    } finally {
      verifying.set(false);
    }
  }

  private long now() {
    return context.loop().nanoTime();
  }
}
