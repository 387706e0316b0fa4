package io.tenure.raft.snapshot;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RetryAgainException;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.io.FileReader;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.loop.ThreadLoop;
import io.tenure.raft.jraft.Internals;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Serves pieces of checkpoints, for all groups, at a pace that leaves room for live traffic. */
public final class CheckpointSender implements AutoCloseable {
  public static final int PIECE_BYTES = 1 << 20;
  private static final long BYTES_PER_SECOND = 32 << 20;

  /**
   * JRaft's own service grows its buffer a kilobyte at a time: half a gigabyte copied per piece.
   */
  private final Map<Long, FileReader> readers =
      Internals.field(FileService.getInstance(), "fileReaderMap");

  private final ThreadLoop loop;

  public CheckpointSender(String node) {
    loop = new ThreadLoop(node + "-checkpoint-sender");
  }

  /** A fetching replica asks for one piece at a time, so few are ever waiting. */
  void serve(GetFileRequest request, RpcRequestClosure reply) {
    loop.execute(
        () -> {
          try {
            GetFileResponse piece = read(request);
            reply.sendResponse(piece);
            LockSupport.parkNanos(
                TimeUnit.SECONDS.toNanos(piece.getData().size()) / BYTES_PER_SECOND);
          } catch (IOException | RetryAgainException | RuntimeException e) {
            // The other replica would take EIO for a failure of its own disk, and after any other
            // error it would spend seconds on each remaining file before it took a new offer.
            reply.run(new Status(RaftError.ECANCELED, "%s", e));
          }
        });
  }

  @Override
  public void close() {
    loop.close();
  }

  private GetFileResponse read(GetFileRequest request) throws IOException, RetryAgainException {
    FileReader reader = readers.get(request.getReaderId());
    if (reader == null) {
      throw new IOException("that checkpoint is no longer offered");
    }
    int wanted = Math.clamp(request.getCount(), 1, PIECE_BYTES);
    ByteBufferCollector buffer = ByteBufferCollector.allocate(wanted);
    int read = reader.readFile(buffer, request.getFilename(), request.getOffset(), wanted);
    return GetFileResponse.newBuilder()
        .setReadSize(read)
        .setEof(read == FileReader.EOF)
        .setData(UnsafeByteOperations.unsafeWrap(buffer.getBuffer().flip()))
        .build();
  }
}
