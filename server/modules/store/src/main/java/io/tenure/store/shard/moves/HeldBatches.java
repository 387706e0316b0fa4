package io.tenure.store.shard.moves;

import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Operations.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The batches that wait for the directory, because they claim a name which an earlier leader proved
 * and which has been running since. Putting such a claim off would cost its host the tenancy.
 *
 * <p>The tenancy's later batches wait behind them. One that finds no room is dropped, and its host
 * sends it again. A batch that waits renews nothing, so a silent directory holds no object for
 * long.
 */
public final class HeldBatches {
  private static final long MOST_BYTES = 16 << 20;
  private static final int BYTES_PER_BATCH = 256;

  private record Held(Address host, Batch batch) {
    long bytes() {
      return BYTES_PER_BATCH + (long) batch.getSerializedSize();
    }
  }

  private final HomeProofs homes;
  private final BiConsumer<Address, Batch> submitAgain;

  /** By tenancy, and then by number. */
  private final Map<Long, SortedMap<Long, Held>> held = new HashMap<>();

  private long bytes;

  public HeldBatches(HomeProofs homes, BiConsumer<Address, Batch> submitAgain) {
    this.homes = homes;
    this.submitAgain = submitAgain;
  }

  /** Returns false if the batch may be logged now. */
  public boolean holds(Address host, Batch batch, List<Step> steps) {
    List<String> unproved = unprovedIn(steps);
    SortedMap<Long, Held> earlier = held.isEmpty() ? null : held.get(batch.getTenancy());
    if (earlier != null) {
      var _ = homes.tryToAwait(unproved, () -> {}); // So that the questions overlap.
      keep(earlier, new Held(host, batch));
    } else if (unproved.isEmpty()) {
      return false;
    } else if (homes.tryToAwait(unproved, () -> release(batch.getTenancy()))) {
      keep(held.computeIfAbsent(batch.getTenancy(), _ -> new TreeMap<>()), new Held(host, batch));
    }
    return true;
  }

  private List<String> unprovedIn(List<Step> steps) {
    List<String> unproved = List.of();
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      if (!step.isCommit()
          && step.other().getClaim().getInheritedEpoch() != 0
          && homes.lacksAnswer(step.object())) {
        unproved = unproved.isEmpty() ? new ArrayList<>() : unproved;
        unproved.add(step.object());
      }
    }
    return unproved;
  }

  private void keep(SortedMap<Long, Held> batches, Held one) {
    if (bytes + one.bytes() <= MOST_BYTES
        && batches.putIfAbsent(one.batch().getNumber(), one) == null) {
      bytes += one.bytes();
    }
  }

  private void release(long tenancy) {
    for (Held one : held.remove(tenancy).values()) {
      bytes -= one.bytes();
      submitAgain.accept(one.host(), one.batch());
    }
  }

  /** What they waited for was cancelled with the term. */
  public void leaderChanged() {
    held.clear();
    bytes = 0;
  }
}
