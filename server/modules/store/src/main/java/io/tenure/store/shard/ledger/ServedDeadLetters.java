package io.tenure.store.shard.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.kv.Table;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.state.DeadLetterIndex;
import io.tenure.wire.DeadLetterCount;
import io.tenure.wire.Lease;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Counts the dead letters of the objects that a shard serves. Any thread may ask.
 *
 * <p>During a transfer both shards have the objects in their {@link DeadLetterIndex}, until a sweep
 * has ended. So the index's own count is too high then, and its objects are counted one by one,
 * aside. Whoever asks gets the latest finished count.
 */
public final class ServedDeadLetters implements Supplier<DeadLetterCount> {
  private static final byte[] AFTER_ALL_NAMES = {(byte) 0xff};

  private final Table table;
  private final Ledger ledger;
  private final ReentrantLock counting = new ReentrantLock();
  private volatile DeadLetterCount latest = DeadLetterCount.getDefaultInstance();

  ServedDeadLetters(Table table, Ledger ledger) {
    this.table = table;
    this.ledger = ledger;
  }

  @Override
  public DeadLetterCount get() {
    DeadLetterCount indexed = ledger.deadLetters.count();
    if (indexed.getLetters() == 0 || ledger.transfers.isIdle()) {
      latest = indexed;
    } else {
      table.readAside(this::recountUnlessUnderWay);
    }
    return latest;
  }

  private void recountUnlessUnderWay() {
    if (counting.tryLock()) {
      try {
        latest = recount();
      } finally {
        counting.unlock();
      }
    }
  }

  private DeadLetterCount recount() {
    DeadLetterCount.Builder count = DeadLetterCount.newBuilder();
    table.scan(
        Rows.deadLetters(),
        new byte[0],
        AFTER_ALL_NAMES,
        /* downwards= */ false,
        (name, _) -> {
          String object = new String(name, UTF_8);
          Lease lease = ledger.leases.readPastTheCache(object);
          if (!ledger.shares.isGone(object) && !ledger.transfers.isArriving(lease)) {
            DeadLetterIndex.add(count, lease, 1);
          }
          return true;
        });
    return count.build();
  }
}
