package io.tenure.backup.archive;

import static java.util.Comparator.comparingLong;

import io.tenure.backup.BackupException;
import io.tenure.backup.Chunks;
import io.tenure.backup.Selection;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.wire.Change;
import io.tenure.wire.ChangeBlock;
import io.tenure.wire.Formats;
import io.tenure.wire.KnownShards;
import io.tenure.wire.SegmentHeader;
import io.tenure.wire.Shares;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The contents of a {@link Segment}: a header, and then blocks that are compressed one by one. A
 * hash of an object's name says which block has its changes, so finding those costs a small part of
 * reading the file.
 *
 * @param format the one of the {@link Formats} that the cluster had. During an upgrade, nodes of
 *     the earlier release read these files too
 * @param changes in the order of their times
 */
record SegmentFile(int format, List<Change> changes, boolean keepsNoShares, KnownShards known) {
  /** Before compression. */
  private static final int BLOCK_BYTES = 128 << 10;

  private static final int MOST_BLOCKS = 64;

  /** A reader that wants only some objects begins with so much, which is all of most files. */
  private static final int FIRST_READ_BYTES = 32 << 10;

  /** Some bytes of the file, or fewer at its end. */
  @FunctionalInterface
  interface Ranges {
    byte[] read(int offset, int length) throws IOException;
  }

  SegmentFile with(List<Change> others) {
    return new SegmentFile(format, others, keepsNoShares, known);
  }

  long bytes() {
    return changes.stream().mapToLong(Change::getSerializedSize).sum();
  }

  byte[] encode(String name) {
    int count = Math.clamp(bytes() / BLOCK_BYTES, 1, MOST_BLOCKS);
    List<ChangeBlock.Builder> blocks =
        Stream.generate(ChangeBlock::newBuilder).limit(count).toList();
    SegmentHeader.Builder header =
        SegmentHeader.newBuilder()
            .setFormat(format)
            .setName(name)
            .setKeepsNoShares(keepsNoShares)
            .setKnown(known);
    for (Change change : changes) {
      if (change.hasShard()) {
        header.addOwn(change);
      } else {
        blocks.get(blockOf(change.getObject(), count)).addChanges(change);
      }
    }
    List<byte[]> compressed =
        blocks.parallelStream().map(block -> Chunks.compress(block.build().toByteArray())).toList();
    for (byte[] block : compressed) {
      header
          .addBlocksBuilder()
          .setBytes(block.length)
          .setChecksum(Sealed.checksum(block, 0, block.length));
    }
    byte[] start = Sealed.of(header.build());
    ByteBuffer file =
        ByteBuffer.allocate(start.length + compressed.stream().mapToInt(it -> it.length).sum());
    file.put(start);
    compressed.forEach(file::put);
    return file.array();
  }

  private static int blockOf(String object, int blocks) {
    return Shares.of(object) % blocks;
  }

  /** Gives the shard's own changes, and those of the selected objects. */
  static SegmentFile decode(String name, Ranges file, Selection wanted)
      throws BackupException, IOException {
    boolean wantsFew = wanted.names().filter(it -> it.size() < MOST_BLOCKS / 8).isPresent();
    byte[] start = file.read(0, wantsFew ? FIRST_READ_BYTES : BackupStorage.MOST_FILE_BYTES);
    int offset = Sealed.endIn(name, start);
    SegmentHeader header =
        Sealed.read(
            name, offset <= start.length ? start : file.read(0, offset), SegmentHeader.parser());
    if (header.getFormat() > Formats.NEWEST) {
      throw new BackupException(Formats.tooNew("the archive", header.getFormat()));
    } else if (!header.getName().equals(name)) {
      throw ShardFiles.damaged(name, "is a copy of " + header.getName());
    }
    int count = header.getBlocksCount();
    var needed = new BitSet();
    wanted
        .names()
        .ifPresentOrElse(
            names ->
                names.stream().limit(Shares.COUNT).forEach(it -> needed.set(blockOf(it, count))),
            () -> needed.set(0, count));
    if (wanted.names().map(Set::size).orElse(0) > Shares.COUNT) {
      needed.set(0, count);
    }
    List<Change> changes = new ArrayList<>(header.getOwnList());
    for (int i = 0; i < count; offset += header.getBlocks(i++).getBytes()) {
      if (needed.get(i)) {
        SegmentHeader.Block block = header.getBlocks(i);
        int end = offset + block.getBytes();
        byte[] compressed =
            end <= start.length
                ? Arrays.copyOfRange(start, offset, end)
                : file.read(offset, block.getBytes());
        changesIn(name, block, compressed).stream()
            .filter(change -> wanted.includes(change.getObject()))
            .forEach(changes::add);
      }
    }
    changes.sort(comparingLong(Change::getTime));
    return new SegmentFile(
        header.getFormat(), changes, header.getKeepsNoShares(), header.getKnown());
  }

  private static List<Change> changesIn(String name, SegmentHeader.Block block, byte[] compressed)
      throws BackupException {
    if (compressed.length != block.getBytes()) {
      throw ShardFiles.damaged(name, "is cut short");
    } else if (Sealed.checksum(compressed, 0, compressed.length) != block.getChecksum()) {
      throw ShardFiles.damaged(name, "does not match its checksum");
    }
    try {
      return ChangeBlock.parseFrom(Chunks.expand(compressed)).getChangesList();
    } catch (IOException _) {
      throw ShardFiles.damaged(name, "is unreadable");
    }
  }
}
