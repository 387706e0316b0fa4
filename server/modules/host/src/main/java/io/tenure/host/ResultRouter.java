package io.tenure.host;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Outbox;
import io.tenure.wire.Question;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Knows which of a host's loops has which tenancy and has asked which question, from what they
 * send. Without this, each result and answer would wake every loop. Any thread may use it.
 */
public final class ResultRouter {
  /** For each loop, its latest tenancy in each shard, by the mailbox of that shard. */
  private final List<? extends Map<Integer, Long>> tenancies;

  /** For each loop, the least and the greatest id of its questions. It numbers them in a row. */
  private final AtomicLongArray firstQuestions;

  private final AtomicLongArray lastQuestions;

  public ResultRouter(int loops) {
    firstQuestions =
        new AtomicLongArray(LongStream.generate(() -> Long.MAX_VALUE).limit(loops).toArray());
    lastQuestions = new AtomicLongArray(loops);
    tenancies = Stream.generate(ConcurrentHashMap<Integer, Long>::new).limit(loops).toList();
  }

  /** Returns the outbox that this loop should send through. */
  public Outbox watch(int loop, Outbox outbox) {
    return new Outbox() {
      @Override
      public void send(Address to, Message message) {
        if (message instanceof Batch batch) {
          tenancies.get(loop).put(to.mailbox(), batch.getTenancy());
        } else if (message instanceof Question question) {
          firstQuestions.accumulateAndGet(loop, question.getId(), Math::min);
          lastQuestions.accumulateAndGet(loop, question.getId(), Math::max);
        }
        outbox.send(to, message);
      }

      @Override
      public boolean hasRoomFor(Address to, int messageBytes) {
        return outbox.hasRoomFor(to, messageBytes);
      }
    };
  }

  /** Empty unless just one loop may have asked for it. */
  OptionalInt loopOf(Answer answer) {
    OptionalInt asker = OptionalInt.empty();
    for (int loop = 0; loop < tenancies.size(); loop++) {
      if (firstQuestions.get(loop) <= answer.getId() && answer.getId() <= lastQuestions.get(loop)) {
        if (asker.isPresent()) {
          return OptionalInt.empty();
        }
        asker = OptionalInt.of(loop);
      }
    }
    return asker;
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
