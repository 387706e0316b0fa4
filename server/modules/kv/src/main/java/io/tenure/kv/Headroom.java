package io.tenure.kv;

import static java.util.Comparator.comparingDouble;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps dead rows from taking the room that is needed to merge them away, for all of a node's
 * tables. Any thread may use it.
 *
 * <p>A merge needs room for the rows that stay. The <em>slack</em> is the free space beyond what
 * the largest would need. Once dead rows take as much as the slack, a table is merged, without the
 * {@link Reclaimer}'s rests. Writes meanwhile get half of the room which that merge leaves, and
 * then wait for it. None of this happens while the disk has room for all tables once more.
 */
final class Headroom {
  private static final Logger LOG = LoggerFactory.getLogger(Headroom.class);

  /** For the logs and the buffers, until a checkpoint has let go of the merged files. */
  static final long SPARE_BYTES = 256 << 20;

  /** Of a table, for its dead rows to be worth a merge, and for its growth to be worth a survey. */
  private static final double LEAST_SHARE = 0.1;

  private static final long LEAST_BYTES = 4 << 20;

  /** A merge for which all writes wait needs little to spare, and there may be no later chance. */
  private static final long LEAST_SLACK_BYTES = (16 << 20) - SPARE_BYTES;

  private static final long PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  /** One open table. */
  final class Account {
    /** The work is done on the caller's thread, and closing the table waits for it. */
    final Asides work = new Asides(Runnable::run);

    private final Database database;
    private final Path folder;
    private volatile long bytes;

    // Only the thread that makes room uses these.
    private long surveyedBytes;
    private long deadBytes;

    private Account(Database database, Path folder) {
      this.database = database;
      this.folder = folder;
    }

    /** To be called whenever the table's files or the free space may have changed. */
    void look() {
      work.start(() -> bytes = database.lastingBytes());
      isTight = freeBytesAt.applyAsLong(folder) < roomToMerge(allBytes());
      if (isTight && isAtWork.compareAndSet(false, true)) {
        executor.execute(Headroom.this::makeRoom);
      }
    }

    /** This is true only during a survey or a merge, and those wait for no write. */
    boolean mustWritesWait() {
      return allBytes() > mostBytes;
    }

    boolean isDiskTight() {
      return isTight;
    }

    void close() {
      accounts.remove(this);
      work.stop();
    }

    /** A survey cannot tell which of the dead rows a snapshot still holds. */
    private long droppableBytes() {
      return database.hasFrozenView() ? 0 : deadBytes;
    }

    private long neededBytes() {
      return roomToMerge(bytes - droppableBytes());
    }

    /** The free space beyond what its merge should have. */
    private long slackBytes() {
      return freeBytesAt.applyAsLong(folder) - neededBytes();
    }

    private boolean isMuch(long someBytes) {
      return someBytes >= Math.max(LEAST_BYTES, LEAST_SHARE * bytes);
    }

    /** A table that has shrunk has been merged, which has dropped an unknown part of those. */
    private boolean needsSurvey() {
      return isMuch(Math.abs(bytes - surveyedBytes));
    }

    private void survey() {
      bytes = database.lastingBytes();
      surveyedBytes = bytes;
      DeadShare.Shares dead = database.deadShares();
      deadBytes = (long) ((dead.deleted() + dead.replaced()) * surveyedBytes);
    }

    private void merge() {
      long beforeBytes = bytes;
      if (database.runs().tryToMergeAll()) {
        bytes = database.lastingBytes();
        surveyedBytes = bytes;
        deadBytes = 0;
        LOG.info(
            "Merged {} since its disk is filling: from {} MiB to {} MiB",
            folder,
            beforeBytes >> 20,
            bytes >> 20);
      } else {
        LockSupport.parkNanos(PAUSE_NANOS); // Another merge is in the way.
        bytes = database.lastingBytes();
      }
    }
  }

  private final Executor executor;
  private final ToLongFunction<Path> freeBytesAt;
  private final Set<Account> accounts = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isAtWork = new AtomicBoolean();
  private volatile boolean isTight;

  /** Writes wait while the tables together are larger. */
  private volatile long mostBytes = Long.MAX_VALUE;

  /** The executor's threads must have the usual priority, since writes may wait for them. */
  Headroom(Executor executor, ToLongFunction<Path> freeBytesAt) {
    this.executor = executor;
    this.freeBytesAt = freeBytesAt;
  }

  Account open(Database database, Path folder) {
    var account = new Account(database, folder);
    accounts.add(account);
    return account;
  }

  private void makeRoom() {
    try {
      for (Account account : accounts) {
        if (account.needsSurvey()) {
          limitWritesFor(account);
          account.work.start(account::survey);
        }
      }
      Optional<Account> due = chooseToMerge();
      if (due.isPresent()) {
        limitWritesFor(due.get());
        due.get().work.start(due.get()::merge);
      }
    } finally {
      mostBytes = Long.MAX_VALUE;
      isAtWork.set(false);
    }
  }

  private Optional<Account> chooseToMerge() {
    long slackBytes = accounts.stream().mapToLong(Account::slackBytes).min().orElse(0);
    if (accounts.stream().mapToLong(Account::droppableBytes).sum() < slackBytes) {
      return Optional.empty();
    }
    return accounts.stream()
        .filter(it -> it.isMuch(it.droppableBytes()) && it.slackBytes() >= LEAST_SLACK_BYTES)
        .max(comparingDouble(it -> (double) it.deadBytes / it.bytes));
  }

  /** The other half is for the logs, which grow as much. */
  private void limitWritesFor(Account account) {
    mostBytes = allBytes() + Math.max(0, account.slackBytes() - LEAST_SLACK_BYTES) / 2;
  }

  private long allBytes() {
    return accounts.stream().mapToLong(it -> it.bytes).sum();
  }

  /** A survey is only an estimate. */
  private static long roomToMerge(long liveBytes) {
    return liveBytes + liveBytes / 8 + SPARE_BYTES;
  }
}
