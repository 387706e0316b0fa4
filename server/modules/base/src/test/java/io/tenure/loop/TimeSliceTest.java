package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
  @Test
  void aThreadAsksForBriefSlices_itHasThem_andThoseThatItStartsDoNot() {
    Duration usual = TimeSlice.current();
    assumeFalse(usual.isZero(), "this system has no slices to choose");
    var own = new CompletableFuture<Duration>();
    var child = new CompletableFuture<Duration>();

    Runnable body =
        () -> {
          own.complete(TimeSlice.current());
          Thread.ofPlatform().start(() -> child.complete(TimeSlice.current()));
        };
    Thread.ofPlatform().start(TimeSlice.inBriefSlices(body));

    assertThat(own.join()).isPositive().isLessThan(usual);
    assertThat(child.join()).isEqualTo(usual);
  }
}
