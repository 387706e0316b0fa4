package io.tenure.bench.roofline;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** One file that is overwritten in a ring. Its thread syncs all waiting entries together. */
final class SyncedLog implements AutoCloseable {
  private static final int RING_BYTES = 16 << 20;
  private static final int PAGE_BYTES = 4096;

  private final BlockingQueue<List<Entry>> waiting = new LinkedBlockingQueue<>();
  private final FileChannel file;
  private final Thread thread;

  /** {@code saved} is called on the log's thread. */
  SyncedLog(Path path, Consumer<List<Entry>> saved) throws IOException {
    file = FileChannel.open(path, CREATE, WRITE);
    while (file.position() < RING_BYTES) {
      file.write(ByteBuffer.allocate(PAGE_BYTES));
    }
    file.force(true);
    thread = Thread.ofPlatform().name("log").start(() -> keepWriting(saved));
  }

  void append(List<Entry> entries) {
    waiting.add(entries);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void keepWriting(Consumer<List<Entry>> saved) {
    ByteBuf records = Unpooled.directBuffer();
    try (file) {
      while (true) {
        List<Entry> entries = new ArrayList<>();
        for (List<Entry> more = waiting.take(); more != null; more = waiting.poll()) {
          entries.addAll(more);
        }
        write(entries, records.clear());
        saved.accept(entries);
      }
    } catch (InterruptedException | ClosedByInterruptException _) {
      // The log has been closed.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      records.release();
    }
  }

  private void write(List<Entry> entries, ByteBuf records) throws IOException {
    for (Entry entry : entries) {
      var checksum = new CRC32C();
      checksum.update(entry.writes());
      entry.writeTo(records.writeInt((int) checksum.getValue()));
    }
    if (file.position() + records.readableBytes() > RING_BYTES) {
      file.position(0);
    }
    while (records.isReadable()) {
      records.readBytes(file, records.readableBytes());
    }
    file.force(false);
  }
}
