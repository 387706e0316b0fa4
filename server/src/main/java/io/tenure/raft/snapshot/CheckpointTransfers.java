package io.tenure.raft.snapshot;

import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import io.tenure.raft.Engine;
import io.tenure.raft.NodeResources;
import io.tenure.raft.jraft.Responder;
import io.tenure.store.kv.DiskException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Checkpoints on their way to or from this replica. The slow parts leave the raft loop. */
public final class CheckpointTransfers {
  private final Engine engine;
  private final NodeResources shared;
  private final AtomicBoolean installing = new AtomicBoolean();
  private final AtomicBoolean verifying = new AtomicBoolean();

  public CheckpointTransfers(Engine engine) {
    this.engine = engine;
    this.shared = engine.context.shared();
  }

  /** One at a time: JRaft mishandles a second offer that comes while it loads the first. */
  public void install(InstallSnapshotRequest request, Responder responder) {
    if (installing.getAndSet(true)) {
      responder.sendResponse(Responder.refusal("a checkpoint is being installed"));
      return;
    }
    RpcRequestClosure reply =
        new RpcRequestClosure(responder) {
          @Override
          public void sendResponse(Message response) {
            installing.set(false);
            super.sendResponse(response);
          }
        };
    shared.background().execute(() -> download(request, reply));
  }

  public void serve(GetFileRequest request, Responder responder) {
    engine.calls.fetching(responder.peer());
    engine.schedule.peerIsFetching(engine.context.loop().nanoTime());
    boolean isFirst = request.getFilename().equals(Snapshot.JRAFT_SNAPSHOT_META_FILE);
    if (isFirst && !verifying.getAndSet(true)) {
      shared.background().execute(this::verifyOwn);
    }
    shared.checkpointSender().serve(request, new RpcRequestClosure(responder));
  }

  private void download(InstallSnapshotRequest request, RpcRequestClosure reply) {
    try {
      Message response = engine.raft.requests().handleInstallSnapshot(request, reply);
      if (response != null) {
        reply.sendResponse(response);
      }
    } catch (RuntimeException e) {
      engine.latch.blow(e);
    }
  }

  /** Otherwise a damaged checkpoint would be sent, refused and sent again, for ever. */
  private void verifyOwn() {
    try (SnapshotReader reader = engine.raft.openCheckpoint()) {
      if (reader != null) {
        CheckpointFiles.verify(shared.rocks(), reader);
      }
    } catch (IOException | DiskException e) {
      engine.latch.blow(e);
    } finally {
      verifying.set(false);
    }
  }
}
