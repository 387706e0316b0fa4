package io.tenure.host.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.host.object.LiveObject;
import io.tenure.runtime.TurnState;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.StateKeys;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagedWritesTest {
  private static final int WRITES = 3 * StagedWrites.WRITES_PER_SLICE;

  @ParameterizedTest
  @ValueSource(
      strings = {"nothing", "clears", "deletes", "writes later", "clears later", "is overtaken"})
  void stagedTurn_leavesTheSameCommitAndStateAsAnyOther(String what) {
    LiveObject plain = filled();
    LiveObject staged = filled();

    assertThat(commitLargeTurn(staged, what, /* isStaged= */ true))
        .isEqualTo(commitLargeTurn(plain, what, /* isStaged= */ false));
    assertThat(rowsOf(staged)).isEqualTo(rowsOf(plain));
  }

  @Test
  void stagedRows_stayInMemoryUntilTheirBatchIsApplied() {
    LiveObject live = filled();
    var _ = commitLargeTurn(live, "nothing", /* isStaged= */ true);

    live.emptyCache(2);
    assertThat((Object) live.newTurn().get(key(500))).isEqualTo(key(-500));
    live.emptyCache(3);
    assertThatThrownBy(() -> live.newTurn().get(key(500))).isInstanceOf(TurnState.NotLoaded.class);
  }

  private static Commit commitLargeTurn(LiveObject live, String what, boolean isStaged) {
    Turn turn = live.newTurn();
    switch (what) {
      case "clears" -> turn.clear(key(1), key(5));
      case "deletes" -> turn.deleteObject();
      default -> {}
    }
    for (int i = 50; i < WRITES; i++) {
      turn.put(key(i), key(-i));
    }
    turn.delete(key(7));
    if (isStaged) {
      var before = rowsOf(live);
      StagedWrites staged = live.stage(turn);
      assertThat(List.of(staged.stageSlice(), staged.stageSlice(), staged.stageSlice()))
          .containsExactly(false, false, true);
      assertThat(rowsOf(live)).isEqualTo(before);
    }
    switch (what) {
      case "writes later" -> turn.put(key(60), key(0));
      case "clears later" -> turn.clear(key(1), key(5));
      case "is overtaken" -> {
        Turn other = live.newTurn();
        other.delete(key(8));
        var _ = commit(live, other, 2);
      }
      default -> {}
    }
    return commit(live, turn, 3);
  }

  private static LiveObject filled() {
    var live = new LiveObject(ClaimResult.getDefaultInstance(), 0, 0);
    Turn turn = live.newTurn();
    for (int i = 0; i < 100; i++) {
      turn.put(key(i), key(i));
    }
    var _ = commit(live, turn, 1);
    return live;
  }

  private static Commit commit(LiveObject live, Turn turn, long batch) {
    Commit.Builder commit = live.begin(Commit.newBuilder());
    turn.addTo(commit);
    Commit built = commit.build();
    live.committed(built, batch, turn);
    return built;
  }

  private static List<Map.Entry<ByteString, ByteString>> rowsOf(LiveObject live) {
    return live.newTurn()
        .range(ByteString.EMPTY, StateKeys.END, Integer.MAX_VALUE, /* downwards= */ false);
  }

  private static ByteString key(int number) {
    return ByteString.copyFromUtf8("k" + number);
  }
}
