package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class StalledFlushTest {
  private static final byte[] STATE = {'s'};
  private static final byte[] KEY_RECORD = {'k'};

  @TempDir Path folder;

  @Test
  void firstExpiringRowComesWhileTheFlushWaits_theCheckpointHasAllOfItsWriteOrNone()
      throws RocksDBException {
    Path checkpoint = folder.resolve("checkpoint");
    try (Rocks rocks = new Rocks(folder, 8 << 20);
        var options = new Options();
        var forExpiring = new ColumnFamilyOptions();
        var flush = new FlushOptions()) {
      options.setCreateIfMissing(true).setAtomicFlush(true).setMaxWriteBufferNumber(2);
      RocksDB db = RocksDB.open(options, folder.resolve("table").toString());
      try (Database database = new Database(db, forExpiring, List.of(), System::nanoTime)) {
        // With one of two memtables waiting for its flush, the next flush has to wait too.
        db.pauseBackgroundWork();
        database.write(withState(1));
        db.flush(flush.setWaitForFlush(false));
        database.write(withState(1));
        var made = CompletableFuture.runAsync(() -> database.checkpoint(checkpoint));
        await()
            .atMost(Duration.ofSeconds(60))
            .during(Duration.ofMillis(200))
            .until(() -> Files.exists(folder.resolve("checkpoint.tmp")));

        WriteBuffer both = withState(2);
        SortedRunTest.addExpiring(both, KEY_RECORD, new byte[] {2});
        database.write(both);
        db.continueBackgroundWork();
        made.join();
      }

      try (Database saved = rocks.openTableToRead(checkpoint)) {
        assertThat(saved.get(KEY_RECORD) != null).isEqualTo(saved.get(STATE)[0] == 2);
      }
    }
  }

  private static WriteBuffer withState(int state) {
    var buffer = new WriteBuffer();
    buffer.add(STATE, new byte[0], new byte[] {(byte) state});
    return buffer;
  }
}
