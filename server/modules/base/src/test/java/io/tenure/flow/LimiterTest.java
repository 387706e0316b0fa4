package io.tenure.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LimiterTest {
  private static final int MIB = 1 << 20;

  private final ByteBudget budget = new ByteBudget(MIB, 100 * MIB, 200 * MIB);
  private final Limiter limiter = budget.newLimiter();
  private final Limiter other = budget.newLimiter();

  @Test
  void oneLimiterPassesItsLimit_onlyThatOneIsFull() {
    limiter.addBytes(101 * MIB);
    other.addBytes(2 * MIB);

    assertThat(limiter.isFull()).isTrue();
    assertThat(other.isFull()).isFalse();
  }

  @Test
  void othersFillTheProcess_aLimiterKeepsOnlyItsReserveUntilTheyEmpty() {
    other.addBytes(200 * MIB);
    assertThat(limiter.hasRoomFor(MIB)).isTrue();
    assertThat(limiter.hasRoomFor(MIB + 1)).isFalse();

    other.addBytes(-200 * MIB);
    assertThat(limiter.hasRoomFor(500 * MIB)).isTrue();
  }

  @Test
  void largeItemsTakeAllThatTheyMay_smallOnesStillFindRoom() {
    while (limiter.tryAcquire(MIB)) {}

    assertThat(limiter.calls()).isEqualTo(75);
    assertThat(limiter.tryAcquire(Limiter.SMALL_BYTES)).isTrue();
  }

  @Test
  void callsCarryNoBytes_theyAreBoundedByTheirNumberAndByTheirOverhead() {
    Limiter few = budget.newLimiter(3);
    while (few.tryAcquire(0)) {}
    while (limiter.tryAcquire(0)) {}

    assertThat(few.calls()).isEqualTo(3);
    assertThat(limiter.calls()).isEqualTo(100 * MIB / Limiter.CALL_OVERHEAD_BYTES + 1);
  }

  @Test
  void permitIsReleasedTwice_itsRoomComesBackOnce() {
    Limiter.Permit permit = limiter.acquirePermit(3 * MIB + 17, () -> {});
    permit.release();
    permit.release();

    assertThat(limiter.bytes()).isZero();
    assertThat(budget.heldBytes).hasValue(0);
  }
}
