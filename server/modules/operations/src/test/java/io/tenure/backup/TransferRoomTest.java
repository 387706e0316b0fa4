package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** How many of a restore's 32 uploads share the link. */
class TransferRoomTest {
  private static final int UPLOADS = 32;
  private static final int BYTES = 512 << 10;

  private final AtomicLong nanos = new AtomicLong();
  private TransferRoom room = new TransferRoom(36 << 20, nanos::get);

  @Test
  void eachUploadTakesFiveSeconds_noMoreThanTwoRunAtOnce() throws Exception {
    var running = new AtomicInteger();
    Parallel.Task<Integer, Integer> slow =
        _ -> {
          int together = running.incrementAndGet();
          Thread.sleep(5);
          nanos.addAndGet(Duration.ofSeconds(5).toNanos());
          running.decrementAndGet();
          return together;
        };

    assertThat(uploadAll(slow)).allMatch(together -> together <= 2);
  }

  @Test
  void uploadsAreFast_soonAllRunAtOnce() throws Exception {
    uploadAll(_ -> true);

    demandAllRunAtOnce();
  }

  @Test
  void aDistantStoreTakesThreeSecondsForEach_soonAllRunAtOnce() throws Exception {
    room = new TransferRoom(36 << 20, TransferRoom.AIMED_WITH_STORAGE, nanos::get);
    for (int i = 0; i < UPLOADS; i++) {
      room.transfer(i, BYTES, _ -> nanos.addAndGet(Duration.ofSeconds(3).toNanos()));
    }

    demandAllRunAtOnce();
  }

  private void demandAllRunAtOnce() throws Exception {
    var allRun = new CountDownLatch(UPLOADS);

    assertThat(
            uploadAll(
                _ -> {
                  allRun.countDown();
                  return allRun.await(1, TimeUnit.MINUTES);
                }))
        .containsOnly(true);
  }

  private <R> Iterable<R> uploadAll(Parallel.Task<Integer, R> sending) throws Exception {
    return Parallel.map(
        Collections.nCopies(UPLOADS, BYTES),
        UPLOADS,
        bytes -> room.transfer(bytes, bytes, sending));
  }
}
