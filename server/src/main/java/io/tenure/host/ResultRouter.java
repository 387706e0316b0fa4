package io.tenure.host;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Outbox;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Knows which of a host's loops has which tenancy, from the batches that they send. Without this,
 * each result would wake every loop. Any thread may use it.
 */
public final class ResultRouter {
  /** For each loop, its latest tenancy in each shard, by the mailbox of that shard. */
  private final List<? extends Map<Integer, Long>> tenancies;

  public ResultRouter(int loops) {
    tenancies = Stream.generate(ConcurrentHashMap<Integer, Long>::new).limit(loops).toList();
  }

  /** Returns the outbox that this loop should send through. */
  public Outbox watch(int loop, Outbox outbox) {
    return new Outbox() {
      @Override
      public void send(Address to, Message message) {
        if (message instanceof Batch batch) {
          tenancies.get(loop).put(to.mailbox(), batch.getTenancy());
        }
        outbox.send(to, message);
      }

      @Override
      public boolean hasRoomFor(Address to, int messageBytes) {
        return outbox.hasRoomFor(to, messageBytes);
      }
    };
  }

  /** Empty if no loop's latest batch to that shard was of the result's tenancy. */
  OptionalInt loopOf(Address shard, BatchResult result) {
    for (int loop = 0; loop < tenancies.size(); loop++) {
      Long tenancy = tenancies.get(loop).get(shard.mailbox());
      if (tenancy != null && tenancy == result.getTenancy()) {
        return OptionalInt.of(loop);
      }
    }
    return OptionalInt.empty();
  }
}
