package io.tenure.stalls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvidenceTest {
  private static final long MILLI = 1_000_000;

  @Test
  void threadWaitsInTheKernelForTheHeapToGrow_thatIsNotPutDownToTheDisk() {
    var growing = new Whereabouts(TaskStat.State.UNINTERRUPTIBLE, "shmem_fallocate");

    assertThat(
            new Evidence(100 * MILLI, ThreadUsage.NONE, new JvmPauses(0, 0), growing, false)
                .cause())
        .isEqualTo(Cause.PAGE_FAULTS);
  }

  @ParameterizedTest
  @CsvSource({
    // cpu, run queue, minor faults, major faults, safepoints, collector, state, heap full
    " 2,  0,     0, 0, 90, 80, SLEEPING,        false, COLLECTOR",
    " 2,  0,     0, 0,  1,  1, SLEEPING,        true,  COLLECTOR",
    " 2,  0,     0, 0, 90,  1, SLEEPING,        false, SAFEPOINT",
    "30, 70,     0, 0,  0,  0, RUNNING,         false, SCHEDULER",
    " 5,  5,     0, 0,  0,  0, RUNNING,         false, SCHEDULER",
    "90,  5, 20000, 0,  0,  0, RUNNING,         false, PAGE_FAULTS",
    " 2,  0,     0, 3,  0,  0, UNINTERRUPTIBLE, false, PAGE_FAULTS",
    " 2,  0,    10, 0,  0,  0, UNINTERRUPTIBLE, false, DISK",
    "90,  5,    50, 0,  1,  1, RUNNING,         true,  COMPUTING",
    " 2,  0,     0, 0,  1,  1, SLEEPING,        false, BLOCKED",
    " 0,  0,     0, 0,  0,  0, UNKNOWN,         false, UNKNOWN"
  })
  void aStallOf100Milliseconds_isPutDownToWhatTookMostOfIt(
      long cpuMillis,
      long runQueueMillis,
      long minorFaults,
      long majorFaults,
      long safepointMillis,
      long collectorMillis,
      TaskStat.State state,
      boolean wasHeapFull,
      Cause expected) {
    var usage =
        new ThreadUsage(cpuMillis * MILLI, runQueueMillis * MILLI, minorFaults, majorFaults);
    var pauses = new JvmPauses(safepointMillis, collectorMillis);

    assertThat(
            new Evidence(100 * MILLI, usage, pauses, new Whereabouts(state, ""), wasHeapFull)
                .cause())
        .isEqualTo(expected);
  }
}
