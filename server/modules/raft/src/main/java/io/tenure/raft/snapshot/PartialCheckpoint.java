package io.tenure.raft.snapshot;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.kv.Folders;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What has been fetched so far from one peer, in a folder that outlasts offers, leaders and
 * restarts. Beside the files lie the listing that says what they are the beginnings of, and a note
 * of how much of each has been synced.
 *
 * <p>A later attempt keeps only what that note covers. After a sync has failed, the kernel may
 * serve from memory what never reached the disk, and report no error for the next sync. Any other
 * fault is found by the check that every download ends with.
 */
final class PartialCheckpoint implements Closeable {
  private static final String LISTING = "listing";
  private static final String SYNCED = "synced";

  /** A disk that is given much to write at once keeps the syncs of other groups' logs waiting. */
  private static final long SYNC_EVERY_BYTES = 4 << 20;

  private final Path folder;
  private final Map<String, Long> heldBytes = new HashMap<>();
  private final Map<String, Long> syncedBytes = new HashMap<>();
  private String openName = "";
  private FileChannel open;
  private long writtenBytes;
  private boolean hasSyncFailed;

  /** Keeps whatever the folder holds of the listed files and has synced, and deletes the rest. */
  PartialCheckpoint(Path folder, Listing listing) throws IOException {
    this.folder = folder;
    Folders.create(folder);
    List<File> earlier = read(LISTING);
    Set<String> kept = new HashSet<>();
    for (File file : listing.getFilesList()) {
      heldBytes.put(file.getName(), 0L);
      if (earlier.contains(file) && Folders.exists(folder.resolve(file.getName()))) {
        kept.add(file.getName());
      }
    }
    for (File synced : read(SYNCED)) {
      if (kept.contains(synced.getName())) {
        long bytes = Files.size(folder.resolve(synced.getName()));
        heldBytes.put(synced.getName(), Math.min(bytes, synced.getSizeBytes()));
      }
    }
    syncedBytes.putAll(heldBytes);
    noteWhatIsSynced();
    for (Path path : Folders.list(folder)) {
      String name = path.getFileName().toString();
      if (!name.equals(SYNCED) && heldBytes.getOrDefault(name, 0L) == 0) {
        Folders.delete(path);
      }
    }
    for (File file : listing.getFilesList()) {
      try (FileChannel channel = FileChannel.open(folder.resolve(file.getName()), CREATE, WRITE)) {
        channel.truncate(heldBytes(file));
      }
    }
    Files.write(folder.resolve(LISTING), listing.toByteArray());
  }

  /** How much of this file was here at the start. */
  long heldBytes(File file) {
    return heldBytes.get(file.getName());
  }

  /** The pieces of a file must come in order. */
  void write(Piece piece) throws IOException {
    if (!piece.getFile().equals(openName)) {
      close();
      open = FileChannel.open(folder.resolve(piece.getFile()), WRITE);
      openName = piece.getFile();
      writtenBytes = piece.getOffset();
    }
    ByteBuffer data = piece.getData().asReadOnlyByteBuffer().slice();
    while (data.hasRemaining()) {
      open.write(data, piece.getOffset() + data.position());
    }
    writtenBytes = piece.getOffset() + piece.getData().size();
    if (writtenBytes - syncedBytes.get(openName) >= SYNC_EVERY_BYTES) {
      syncOpenFile();
    }
  }

  /** Syncs what has been written, unless a sync has failed. */
  @Override
  public void close() throws IOException {
    try (FileChannel file = open) {
      if (file != null && !hasSyncFailed) {
        syncOpenFile();
      }
    } finally {
      open = null;
      openName = "";
    }
  }

  private void syncOpenFile() throws IOException {
    try {
      open.force(false);
    } catch (IOException e) {
      hasSyncFailed = true;
      throw e;
    }
    syncedBytes.put(openName, writtenBytes);
    noteWhatIsSynced();
  }

  /** The note itself is not synced, since losing it costs only time. */
  private void noteWhatIsSynced() throws IOException {
    Listing.Builder note = Listing.newBuilder();
    syncedBytes.forEach((name, bytes) -> note.addFilesBuilder().setName(name).setSizeBytes(bytes));
    Files.write(folder.resolve(SYNCED), note.build().toByteArray());
  }

  private List<File> read(String name) throws IOException {
    try {
      return Listing.parseFrom(Files.readAllBytes(folder.resolve(name))).getFilesList();
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return List.of();
    }
  }
}
