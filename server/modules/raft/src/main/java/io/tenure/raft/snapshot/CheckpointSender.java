package io.tenure.raft.snapshot;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.kv.Folders;
import io.tenure.loop.ThreadLoop;
import io.tenure.raft.core.Checksums;
import io.tenure.wire.CheckpointMessage;
import io.tenure.wire.CheckpointMessage.File;
import io.tenure.wire.CheckpointMessage.Listing;
import io.tenure.wire.CheckpointMessage.Piece;
import io.tenure.wire.CheckpointMessage.PieceWanted;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves listings and pieces of checkpoints, for all groups, at a pace that leaves the disk and the
 * processor time for live traffic. It remembers nothing between requests.
 */
public final class CheckpointSender implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointSender.class);
  private static final long BYTES_PER_SECOND = 64 << 20;

  /** Further requests are dropped, and whoever made them asks again. */
  private static final int MOST_WAITING_REQUESTS = 4096;

  private final ThreadLoop loop;
  private final Semaphore room = new Semaphore(MOST_WAITING_REQUESTS);

  public CheckpointSender(String node) {
    loop = new ThreadLoop(node + "-checkpoint-sender");
  }

  /** A request for a checkpoint that has been replaced gets no answer. A new offer follows. */
  void serve(
      CheckpointFolder checkpoints,
      CheckpointMessage request,
      Consumer<CheckpointMessage> reply,
      Runnable onUnreadable) {
    if (!room.tryAcquire()) {
      return;
    }
    Path folder = checkpoints.of(request.getIndex());
    loop.execute(
        () -> {
          room.release();
          long startNanos = loop.nanoTime();
          var answer = CheckpointMessage.newBuilder().setIndex(request.getIndex());
          try {
            reply.accept(
                request.hasPieceWanted()
                    ? answer.setPiece(read(folder, request.getPieceWanted())).build()
                    : answer.setListing(list(folder)).build());
          } catch (FileNotFoundException | NoSuchFileException | EOFException e) {
            LOG.debug("Could not serve {}", folder, e);
          } catch (IOException _) {
            onUnreadable.run();
          }
          long shareNanos = SECONDS.toNanos(answer.getPiece().getData().size()) / BYTES_PER_SECOND;
          LockSupport.parkNanos(startNanos + shareNanos - loop.nanoTime());
        });
  }

  @Override
  public void close() {
    loop.close();
  }

  private static Listing list(Path folder) throws IOException {
    Listing.Builder listing = Listing.newBuilder();
    for (Path file : Folders.list(folder)) {
      String name = file.getFileName().toString();
      if (!name.equals(CheckpointList.NAME)) {
        listing.addFiles(
            File.newBuilder()
                .setName(name)
                .setSizeBytes(Files.size(file))
                .setModifiedNanos(Files.getLastModifiedTime(file).to(NANOSECONDS)));
      }
    }
    return listing.build();
  }

  private static Piece read(Path folder, PieceWanted wanted) throws IOException {
    Path path = folder.resolve(wanted.getFile());
    if (!folder.equals(path.getParent())) {
      throw new FileNotFoundException(path + " is not in the checkpoint");
    }
    byte[] bytes = new byte[Math.clamp(wanted.getLength(), 0, PieceRequests.PIECE_BYTES)];
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(wanted.getOffset());
      file.readFully(bytes);
    }
    ByteString data = UnsafeByteOperations.unsafeWrap(bytes);
    return Piece.newBuilder()
        .setFile(wanted.getFile())
        .setOffset(wanted.getOffset())
        .setData(data)
        .setChecksum(Checksums.of(data))
        .build();
  }
}
