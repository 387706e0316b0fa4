package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.group.Records;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoCommit;
import io.tenure.legacy.ProtoOperation;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.state.Contents;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult.Verdict;
import io.tenure.wire.Batches;
import io.tenure.wire.Claim;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Operations;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The measurements in journal/expiring-rows.md: one replica of a shard applies writes like those of
 * {@code peak} to a real table, with no Raft and no network, in simulated time. Not a test: run it
 * on Linux with the tests' class path, an empty folder, the simulated seconds, the key window in
 * seconds, and the share of keys whose clocks are wrong by up to half a window.
 */
final class WriteCosts {
  private static final int WRITES_PER_SECOND = 20_000;
  private static final int WRITES_PER_ENTRY = 100;
  private static final int OBJECTS = 170_000;
  private static final int BOARD_SHAPES = 20;
  private static final int CHAT_MESSAGES = 10_000;
  private static final long CHECKPOINT_BYTES = 128 << 20;
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int LOOKUPS = 20_000;
  private static final int REPORT_SECONDS = 30;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] filler = new byte[1 << 24];
  private final int[] writesTo = new int[OBJECTS];
  private final Path folder;
  private final RocksTable table;
  private final Ledger ledger;
  private final long tenancy;
  private final long windowMillis;
  private final double skewedShare;
  private long nowMillis = START_MILLIS;
  private long entries;
  private long loggedBytes;
  private long checkpoints;
  private long applyNanos;
  private long applyGarbageBytes;

  private WriteCosts(Path folder, long windowMillis, double skewedShare) {
    this.folder = folder;
    this.windowMillis = windowMillis;
    this.skewedShare = skewedShare;
    table = RocksTable.open(new Rocks(folder, 512 << 20), folder.resolve("table"));
    ledger = new Ledger(table, Contents.EVENTS_KEPT, () -> 256 << 20);
    tenancy = ledger.tenancies.open("host", OpenTenancy.getDefaultInstance());
    for (int i = 0; i < filler.length; i++) {
      filler[i] = (byte) random.nextInt('0', 'z');
    }
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    long windowMillis = 1000 * Long.parseLong(arguments[2]);
    var costs =
        new WriteCosts(Path.of(arguments[0]), windowMillis, Double.parseDouble(arguments[3]));
    costs.run(Integer.parseInt(arguments[1]));
  }

  private void run(int seconds) throws IOException, InterruptedException {
    for (int first = 0; first < OBJECTS; first += WRITES_PER_ENTRY) {
      ProtoBatch.Builder claims = ProtoBatch.newBuilder();
      for (int object = first; object < first + WRITES_PER_ENTRY; object++) {
        claims.addOperations(operationOn(object).setClaim(Claim.getDefaultInstance()));
      }
      apply(claims);
    }
    for (int second = 1; second <= seconds; second++) {
      writeForOneSecond();
      if (second % REPORT_SECONDS == 0) {
        report(second);
      }
    }
    timeLookups("recent", 0, 2_000);
    timeLookups("old", windowMillis / 4, windowMillis / 2);
    table.close();
  }

  private void writeForOneSecond() throws IOException, InterruptedException {
    ledger.keys.move(
        KeyClock.newBuilder()
            .setNowMillis(nowMillis)
            .setHorizonMillis(nowMillis / 5_000 * 5_000 - windowMillis)
            .setWindowMillis(windowMillis)
            .build());
    for (int written = 0; written < WRITES_PER_SECOND; written += WRITES_PER_ENTRY) {
      nowMillis += 1000 * WRITES_PER_ENTRY / WRITES_PER_SECOND;
      ProtoBatch.Builder batch = ProtoBatch.newBuilder();
      for (int i = 0; i < WRITES_PER_ENTRY; i++) {
        int object = popularObject();
        batch.addOperations(operationOn(object).setCommit(commitTo(object)));
      }
      apply(batch);
    }
  }

  /** In proportion to (rank + 33) ^ -0.9, which is a third of {@code peak}'s objects. */
  private int popularObject() {
    double before = Math.pow(33, 0.1);
    double area = Math.pow(33 + OBJECTS, 0.1) - before;
    return Math.clamp(
        (long) Math.pow(before + random.nextDouble() * area, 10) - 33, 0, OBJECTS - 1);
  }

  private static ProtoOperation.Builder operationOn(int object) {
    String type = isCounter(object) ? "counter" : isChat(object) ? "chat" : "board";
    return ProtoOperation.newBuilder().setObject(type + "/bench-k3f9s0a1x-" + object);
  }

  private static boolean isCounter(int object) {
    return object % 10 < 5;
  }

  private static boolean isChat(int object) {
    return object % 10 >= 7;
  }

  private ProtoCommit.Builder commitTo(int object) {
    int number = ++writesTo[object];
    boolean isSkewed = random.nextDouble() < skewedShare;
    long skewMillis = isSkewed ? random.nextLong(-windowMillis / 2, windowMillis / 2) : 0;
    ProtoCommit.Builder commit = ProtoCommit.newBuilder().setEpoch(1).setSequence(number);
    commit.setKey(
        KeyRecord.newBuilder()
            .setKey(keyAt(nowMillis + skewMillis - random.nextInt(50)))
            .setFingerprint(random.nextLong())
            .setValue(ByteString.copyFromUtf8("{\"seq\":" + number + "}"))
            .setRecordedMillis(nowMillis));
    if (isCounter(object)) {
      return commit.addWrites(entry(0x01, 0).setValue(ByteString.copyFromUtf8("v" + number)));
    }
    int length = (int) Math.min(100_000, 100 * Math.exp(1.3 * random.nextGaussian()));
    ByteString text = ByteString.copyFrom(filler, random.nextInt(filler.length - length), length);
    commit.addEvents(ByteString.copyFromUtf8("{\"author\":null,\"text\":").concat(text));
    if (!isChat(object)) {
      return commit.addWrites(entry(0x40, number % BOARD_SHAPES).setValue(text));
    }
    commit.addWrites(entry(0x02, 0).setValue(ByteString.copyFromUtf8("0.." + number)));
    commit.addWrites(entry(0x80, number).setValue(text));
    return number > CHAT_MESSAGES ? commit.addWrites(entry(0x80, number - CHAT_MESSAGES)) : commit;
  }

  private static Entry.Builder entry(int kind, int index) {
    ByteBuffer key = ByteBuffer.allocate(13).put((byte) kind).putLong(0).putInt(index).flip();
    return Entry.newBuilder().setKey(ByteString.copyFrom(key));
  }

  private String keyAt(long millis) {
    long high = (millis << 16) | 0x7000 | random.nextInt(0x1000);
    return new UUID(high, (random.nextLong() >>> 2) | Long.MIN_VALUE).toString();
  }

  private void apply(ProtoBatch.Builder operations) throws IOException, InterruptedException {
    ByteString logged =
        Batches.flat(operations.setTenancy(tenancy).setNumber(++entries).build()).toByteString();
    applyNanos -= THREADS.getCurrentThreadCpuTime();
    applyGarbageBytes -= THREADS.getCurrentThreadAllocatedBytes();

    Batch batch = Records.parseSharing(Batch.parser(), logged);
    if (ledger.apply(batch, Operations.of(batch)) != Verdict.APPLIED) {
      throw new IllegalStateException("batch " + entries + " was refused");
    }
    ledger.commit(entries);
    applyNanos += THREADS.getCurrentThreadCpuTime();
    applyGarbageBytes += THREADS.getCurrentThreadAllocatedBytes();
    loggedBytes += logged.size();
    if (loggedBytes / CHECKPOINT_BYTES > checkpoints) {
      table.checkpoint(folder.resolve("checkpoint-" + ++checkpoints));
      Folders.delete(folder.resolve("checkpoint-" + (checkpoints - 1)));
      // In real time, compactions keep up. Here they would fall behind, and merge more at once.
      for (long before = -1; before != writtenBytes(); Thread.sleep(700)) {
        before = writtenBytes();
      }
    }
  }

  private void report(int second) throws IOException {
    double writes = (double) second * WRITES_PER_SECOND;
    long tableBytes = 0;
    for (Path file : Folders.list(folder.resolve("table"))) {
      tableBytes += file.toString().endsWith(".sst") ? file.toFile().length() : 0;
    }
    System.out.printf(
        Locale.ROOT,
        "%4d s: table %4d MiB; for each write %.0f B written, %.0f B of log, and us: %.2f writing, %.2f flushing, %.2f merging%n",
        second,
        tableBytes >> 20,
        writtenBytes() / writes,
        loggedBytes / writes,
        cpuNanosOf("table-writer") / 1e3 / writes,
        cpuNanosOf("rocksdb:high") / 1e3 / writes,
        cpuNanosOf("table-merger") / 1e3 / writes);
    double lateWrites = REPORT_SECONDS * WRITES_PER_SECOND;
    System.out.printf(
        Locale.ROOT,
        "        lately %.2f us and %.0f B of garbage to decode and apply one%n",
        applyNanos / 1e3 / lateWrites,
        applyGarbageBytes / lateWrites);
    applyNanos = 0;
    applyGarbageBytes = 0;
  }

  /** Keys that were never written, which is what nearly every lookup is for. */
  private void timeLookups(String label, long leastAgeMillis, long mostAgeMillis) {
    long startNanos = System.nanoTime();
    for (int i = 0; i < LOOKUPS; i++) {
      ledger.keys.find(
          "counter/a", keyAt(nowMillis - random.nextLong(leastAgeMillis, mostAgeMillis)));
    }
    double micros = (System.nanoTime() - startNanos) / 1e3 / LOOKUPS;
    System.out.printf(Locale.ROOT, "a lookup of a %s key: %.1f us%n", label, micros);
  }

  /** What the process has given the disk to write. */
  private static long writtenBytes() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(5).split(" ", -1)[1]);
  }

  private static long cpuNanosOf(String threadName) {
    long nanos = 0;
    try {
      for (Path thread : Folders.list(Path.of("/proc/self/task"))) {
        if (Files.readString(thread.resolve("comm")).startsWith(threadName)) {
          nanos += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
        }
      }
      return nanos;
    } catch (IOException _) {
      return cpuNanosOf(threadName); // A thread ended meanwhile.
    }
  }
}
