package io.tenure.runtime.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnTask;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnExecutionTest {
  private WeakReference<List<Outcome>> state;

  @Test
  void aThreadRemembersAFinishedTurn_thatKeepsNoneOfItsState() {
    TurnExecution turn = turnWithState();

    turn.finish(new Outcome.Failed("no matter"), 0, 0);
    System.gc();

    assertThat(state.get()).isNull();
    assertThat(turn.kind()).isEqualTo("kind");
  }

  private TurnExecution turnWithState() {
    List<Outcome> outcomes = new ArrayList<>();
    state = new WeakReference<>(outcomes);
    return new TurnExecution(
        TurnTask.of("kind", Ticket.PLAIN, () -> null, outcomes::add, outcomes::clear));
  }
}
