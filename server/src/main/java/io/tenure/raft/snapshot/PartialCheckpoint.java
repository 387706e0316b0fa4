package io.tenure.raft.snapshot;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.store.kv.Folders;
import io.tenure.wire.CheckpointMessage.File;
import io.tenure.wire.CheckpointMessage.Listing;
import io.tenure.wire.CheckpointMessage.Piece;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * What has been fetched so far from one peer, in a folder that outlasts offers, leaders and
 * restarts. Beside the files lies the listing that says what they are the beginnings of.
 *
 * <p>Nothing here is trusted. A power loss may leave a file with a wrong tail, and the check that
 * every download ends with will find that.
 */
final class PartialCheckpoint implements Closeable {
  private static final String LISTING = "listing";

  /** A disk that is given much to write at once keeps the syncs of other groups' logs waiting. */
  private static final long SYNC_EVERY_BYTES = 4 << 20;

  private final Path folder;
  private final Map<String, Long> heldBytes = new HashMap<>();
  private String openName = "";
  private FileChannel open;
  private long unsyncedBytes;

  /** Keeps whatever the folder holds of the listed files, and deletes the rest. */
  PartialCheckpoint(Path folder, Listing listing) throws IOException {
    this.folder = folder;
    Folders.create(folder);
    Listing earlier = earlierListing();
    for (File file : listing.getFilesList()) {
      Path path = folder.resolve(file.getName());
      if (earlier.getFilesList().contains(file) && Files.exists(path)) {
        heldBytes.put(file.getName(), Files.size(path));
      }
    }
    for (Path path : Folders.list(folder)) {
      if (!heldBytes.containsKey(path.getFileName().toString())) {
        Folders.delete(path);
      }
    }
    for (File file : listing.getFilesList()) {
      if (heldBytes.putIfAbsent(file.getName(), 0L) == null) {
        Files.createFile(folder.resolve(file.getName()));
      }
    }
    Files.write(folder.resolve(LISTING), listing.toByteArray());
  }

  /** How much of this file was here at the start. */
  long heldBytes(File file) {
    return heldBytes.get(file.getName());
  }

  void write(Piece piece) throws IOException {
    if (!piece.getFile().equals(openName)) {
      close();
      open = FileChannel.open(folder.resolve(piece.getFile()), WRITE);
      openName = piece.getFile();
    }
    ByteBuffer data = piece.getData().asReadOnlyByteBuffer().slice();
    while (data.hasRemaining()) {
      open.write(data, piece.getOffset() + data.position());
    }
    unsyncedBytes += piece.getData().size();
    if (unsyncedBytes >= SYNC_EVERY_BYTES) {
      open.force(false);
      unsyncedBytes = 0;
    }
  }

  /** Covers the files of earlier attempts too, whose process may have died before it synced. */
  void sync() throws IOException {
    for (String name : heldBytes.keySet()) {
      Folders.sync(folder.resolve(name));
    }
  }

  @Override
  public void close() throws IOException {
    if (open != null) {
      open.close();
    }
  }

  private Listing earlierListing() throws IOException {
    try {
      return Listing.parseFrom(Files.readAllBytes(folder.resolve(LISTING)));
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return Listing.getDefaultInstance();
    }
  }
}
