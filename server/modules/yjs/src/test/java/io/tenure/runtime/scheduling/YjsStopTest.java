package io.tenure.runtime.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.tenure.yjs.Updates;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The built-in type is not woven, so it has stop checks of its own. */
class YjsStopTest {
  @Test
  void aTurnIsToldToStop_itReadsNoFurther() {
    ByteString update = Updates.typing(1, 0, 10, 0);

    assertThat(thrownOnceStopped(() -> Updates.describe(update))).hasMessageContaining("stopped");
  }

  @Test
  void aTurnIsToldToStop_itWritesNoFurther() {
    assertThat(thrownOnceStopped(() -> Updates.typing(1, 0, 10, 0)))
        .hasMessageContaining("stopped");
  }

  private static Throwable thrownOnceStopped(Runnable work) {
    var thrown = new CompletableFuture<Throwable>();
    Runnable turn =
        () -> {
          TurnThread.current().tellToStop(/* isHoarding= */ false);
          Throwable outcome = catchThrowable(work::run);
          TurnThread.current().stopped();
          thrown.complete(outcome);
        };
    new TurnThread("turn", turn).start();
    return thrown.join();
  }
}
