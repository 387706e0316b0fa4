package io.tenure.raft.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.CatchUp;
import io.tenure.raft.Engine;
import io.tenure.raft.ReplicaContext;
import io.tenure.raft.jraft.Responder;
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
 * whenever it is refused. The follower refuses every offer while it fetches and checks the files,
 * and passes the first one after that to JRaft. So no call stays open during a transfer, and there
 * is no time limit for a large shard, a slow disk or a pause to run into.
 */
public final class CheckpointTransfers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTransfers.class);
  private static final long STOP_WITHOUT_OFFERS_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int STOP_SECONDS = 10;

  private final Engine engine;
  private final ReplicaContext context;
  private final Path incoming;
  private final AtomicBoolean installing = new AtomicBoolean();
  private final AtomicBoolean verifying = new AtomicBoolean();
  private final CatchUpMeter meter = new CatchUpMeter();

  /** Whatever touches the incoming files runs in the background, one task after another. */
  private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

  private CheckpointDownload download;
  private long offeredNanos;
  private boolean hasIncomingFiles;

  public CheckpointTransfers(Engine engine) {
    this.engine = engine;
    this.context = engine.context;
    this.incoming = context.folder().resolve("incoming");
    this.hasIncomingFiles = Files.exists(incoming);
  }

  public void offered(InstallSnapshotRequest offer, long ownTerm, Responder responder) {
    long index = offer.getMeta().getLastIncludedIndex();
    if (installing.get() || offer.getTerm() != ownTerm) {
      // Heartbeats settle a difference of terms.
      responder.sendResponse(Responder.refusal("not ready for a checkpoint"));
    } else if (index <= Math.max(engine.raft.checkpointIndex(), engine.raft.lastApplied())) {
      // The leader has missed our answers. JRaft would refuse to load a checkpoint that is older
      // than its state, and be offered it for ever. This answer counts toward no commit.
      responder.sendResponse(
          InstallSnapshotResponse.newBuilder().setTerm(ownTerm).setSuccess(true).build());
    } else if (downloadOf(offer, responder.peer()).stage() == Stage.READY) {
      install(offer, responder);
    } else {
      responder.sendResponse(Responder.refusal("the checkpoint is being fetched"));
    }
    if (download != null && (installing.get() || download.stage() == Stage.CHECKING)) {
      download.send(CheckpointMessage.newBuilder().setChecking(Checking.getDefaultInstance()));
    }
  }

  public void receive(String peer, CheckpointMessage message) {
    switch (message.getContentCase()) {
      case LISTING_WANTED, PIECE_WANTED -> {
        engine.retention.fetching(peer, now());
        context
            .shared()
            .checkpointSender()
            .serve(
                engine.checkpoints(),
                message,
                answer -> context.send(peer, RaftMessage.newBuilder().setCheckpoint(answer)),
                this::beginToVerifyOwn);
      }
      case CHECKING -> engine.retention.fetching(peer, now());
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
    return installing.get();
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
    long appliedIndex = engine.raft.lastApplied();
    if (download == null || download.meta.getLastIncludedIndex() <= appliedIndex) {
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

  private CheckpointDownload downloadOf(InstallSnapshotRequest offer, String peer) {
    offeredNanos = now();
    if (download == null
        || download.stage() == Stage.ABANDONED
        || !download.peer.equals(peer)
        || !download.meta.equals(offer.getMeta())) {
      stopDownload();
      // Replicas share no files. Each has a folder, in case leadership comes back to it.
      Path folder = incoming.resolve(HexFormat.of().formatHex(peer.getBytes(UTF_8)));
      download = new CheckpointDownload(context, engine.latch, peer, offer.getMeta(), folder);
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

  /** One at a time: JRaft mishandles a second offer that comes while it loads the first. */
  private void install(InstallSnapshotRequest offer, Responder responder) {
    CheckpointDownload from = download;
    installing.set(true);
    RpcRequestClosure reply =
        new RpcRequestClosure(responder) {
          @Override
          public void sendResponse(Message response) {
            installing.set(false);
            super.sendResponse(response);
          }
        };
    inTurn(
        () ->
            CheckpointStorage.withFilesOf(
                from,
                () -> {
                  Message response = engine.raft.requests().handleInstallSnapshot(offer, reply);
                  if (response != null) {
                    reply.sendResponse(response);
                  }
                }));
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
    try (SnapshotReader reader = engine.raft.openCheckpoint()) {
      if (reader != null) {
        CheckpointFiles.verify(context.shared().rocks(), Path.of(reader.getPath()), reader.load());
      }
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
