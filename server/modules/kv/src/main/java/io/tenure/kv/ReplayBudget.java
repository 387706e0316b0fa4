package io.tenure.kv;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Bounds the work that a node has to do again after a crash.
 *
 * <p>A table has no log of its own. A crash takes it back to its last flush, and Raft applies the
 * later entries again. That takes time for each row and hardly any for each byte, and RocksDB goes
 * by bytes. So this counts the rows that all of a node's tables have been given since they were
 * last flushed, and has the table with the most flush when they are too many together.
 *
 * <p>Any thread may use it.
 */
final class ReplayBudget {
  /** A JVM that has just started applies about so many in two seconds. */
  private static final long ROWS_PER_CORE = 200_000;

  /** Each table is replayed by one thread, so further cores do not help. */
  private static final int MOST_CORES = 12;

  /** One table's part. */
  final class Account {
    private final Runnable startFlush;
    private long rows;

    private Account(Runnable startFlush) {
      this.startFlush = startFlush;
    }

    void add(int newRows) {
      Account due = charge(this, newRows);
      if (due != null) {
        due.startFlush.run();
      }
    }

    /** All its rows so far are being flushed. */
    void clear() {
      synchronized (ReplayBudget.this) {
        allRows -= rows;
        rows = 0;
      }
    }

    void close() {
      synchronized (ReplayBudget.this) {
        clear();
        accounts.remove(this);
      }
    }
  }

  private final long mostRows;
  private final List<Account> accounts = new ArrayList<>();
  private long allRows;

  ReplayBudget(long mostRows) {
    this.mostRows = mostRows;
  }

  /** Nodes differ a little, or a group's replicas would all flush at the same moments. */
  static ReplayBudget forCores(int cores) {
    long rows = ROWS_PER_CORE * Math.min(cores, MOST_CORES);
    return new ReplayBudget(new SplittableRandom().nextLong(rows * 4 / 5, rows));
  }

  /** The action must not block. It may run on the thread of any table. */
  synchronized Account open(Runnable startFlush) {
    accounts.add(new Account(startFlush));
    return accounts.getLast();
  }

  /** Returns the account whose table is to flush now, or null. */
  private synchronized Account charge(Account account, int newRows) {
    account.rows += newRows;
    allRows += newRows;
    if (allRows <= mostRows) {
      return null;
    }
    Account largest = Collections.max(accounts, comparingLong(it -> it.rows));
    largest.clear();
    return largest;
  }
}
