package io.tenure.junit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.KeepsInstance;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class KeptInstancesTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  @KeepsInstance
  public static class Batcher extends DurableObject {
    private final Cell<Long> ticks = cell("ticks", 0L);
    private final List<String> unsent = new ArrayList<>();
    private ScheduledFuture<?> ticking;

    @Override
    protected void onText(String socket, String text) {
      if (text.equals("call")) {
        var _ = object(Batcher.class, "other").call(Batcher::ticks);
      }
      unsent.add(text);
      if (unsent.size() == 1) {
        var _ = turnScheduler().schedule(this::flush, 100, MILLISECONDS);
      }
    }

    private void flush() {
      sendText(openSockets(), String.join(" ", unsent));
      unsent.clear();
    }

    public void tick(long failAt) {
      ticking =
          turnScheduler()
              .scheduleAtFixedRate(
                  () -> {
                    if (ticks.update(n -> n + 1) == failAt) {
                      throw new IllegalStateException();
                    }
                  },
                  10,
                  10,
                  MILLISECONDS);
    }

    public void stop() {
      ticking.cancel(false);
    }

    public long ticks() {
      return ticks.get();
    }

    public void tickAndRefuse() {
      tick(0);
      throw new Rejected("no");
    }

    @ReadOnly
    public void tickInARead() {
      tick(0);
    }

    public void refuse(boolean writes) {
      if (writes) {
        ticks.set(-1L);
      }
      throw new Rejected("no");
    }
  }

  @KeepsInstance(resumesSockets = true)
  public static final class Resuming extends Batcher {}

  public static final class Unmarked extends DurableObject {
    public void later() {
      turnScheduler().execute(() -> {});
    }
  }

  private final TestObject<Batcher> batcher = tenure.object(Batcher.class, "x");

  @KeepsInstance
  public static class Club extends DurableObject {
    private final DurableMap<Long> members = map("members", Long.class);
    private int runs;

    public Club() {
      sql().migrate(1, "CREATE TABLE codes AS SELECT random() AS code");
    }

    public int open() {
      members.put("ann", 1L);
      return ++runs;
    }

    public long clearAndRead() {
      members.clear();
      return code();
    }

    @ReadOnly
    public long code() {
      return sql().query(Long.class, "SELECT code FROM codes").getFirst();
    }
  }

  @Test
  void aReadMeetsTheFirstMigration_thatIsSaved_andTheInstanceGoesOn() {
    assertKeepsItsCode(/* clearsFirst= */ false);
  }

  @Test
  void aTurnClearsAMapAndMeetsTheFirstMigration_itSeesTheDatabase() {
    assertKeepsItsCode(/* clearsFirst= */ true);
  }

  private void assertKeepsItsCode(boolean clearsFirst) {
    var club = tenure.object(Club.class, "x");
    club.call(Club::open);

    long code = clearsFirst ? club.call(Club::clearAndRead) : club.call(Club::code);

    assertThat(club.call(Club::code)).isEqualTo(code);
    assertThat(club.call(Club::open)).isEqualTo(2);
  }

  @Test
  void timer_runsAtItsTime_onTheFieldsThatEarlierTurnsHaveLeft() {
    TestRawSocket socket = batcher.connectRaw();
    socket.sendText("a");
    socket.sendText("b");

    tenure.advance(Duration.ofMillis(99));
    assertThat(socket.texts()).isEmpty();
    tenure.advance(Duration.ofMillis(1));

    assertThat(socket.texts()).containsExactly("a b");
  }

  @Test
  void repeatingTimer_writesAsATurn_untilItIsCancelled_orItsInstanceEnds() {
    batcher.call(Batcher::tick, 0L);
    tenure.advance(Duration.ofMillis(35));
    batcher.call(Batcher::stop);
    tenure.advance(Duration.ofMillis(35));
    assertThat(batcher.call(Batcher::ticks)).isEqualTo(3);

    batcher.call(Batcher::tick, 0L);
    tenure.advance(Duration.ofMillis(10));
    batcher.crashOwner();
    tenure.advance(Duration.ofMillis(35));
    assertThat(batcher.call(Batcher::ticks)).isEqualTo(4);
  }

  @Test
  void timerThrows_itsTurnIsRolledBack_andTheInstancesSocketsClose() {
    TestRawSocket socket = batcher.connectRaw();
    batcher.call(Batcher::tick, 2L);

    assertThatThrownBy(() -> tenure.advance(Duration.ofSeconds(1)))
        .isInstanceOf(ObjectFailedException.class);

    assertThat(batcher.call(Batcher::ticks)).isOne();
    assertThat(socket.closeCode()).isEqualTo(1012);
  }

  @Test
  void callIsRefused_theInstanceStays_unlessSomethingIsRolledBack() {
    TestRawSocket socket = batcher.connectRaw();
    socket.sendText("a");

    assertThatThrownBy(() -> batcher.call(Batcher::refuse, false)).isInstanceOf(Rejected.class);
    assertThatThrownBy(() -> batcher.call("refuse", Map.of("writes", 7)))
        .isInstanceOf(IllegalArgumentException.class);
    tenure.advance(Duration.ofSeconds(1));
    assertThat(socket.texts()).containsExactly("a");

    assertThatThrownBy(() -> batcher.call(Batcher::refuse, true)).isInstanceOf(Rejected.class);
    assertThat(socket.closeCode()).isEqualTo(1012);
  }

  @Test
  void turnIsRefusedOrOnlyReads_itsTimerNeverRuns() {
    assertThatThrownBy(() -> batcher.call(Batcher::tickAndRefuse)).isInstanceOf(Rejected.class);
    tenure.advance(Duration.ofMillis(50));
    assertThatThrownBy(() -> batcher.call(Batcher::tickInARead))
        .hasMessageContaining("may not leave a timer");
    tenure.advance(Duration.ofMillis(50));

    assertThat(batcher.call(Batcher::ticks)).isZero();
  }

  @Test
  void ownerCrashes_theSocketsClose_unlessTheTypeResumesThem() {
    TestObject<Resuming> resuming = tenure.object(Resuming.class, "x");
    TestRawSocket closes = batcher.connectRaw();
    TestRawSocket stays = resuming.connectRaw();

    batcher.crashOwner();
    resuming.crashOwner();
    stays.sendText("call");
    tenure.advance(Duration.ofSeconds(1));

    assertThat(closes.closeCode()).isEqualTo(1012);
    assertThat(stays.texts()).containsExactly("call");
  }

  @Test
  void socketsTurnCallsAnotherObject_whichWouldCloseThatSocket_itFailsAndSaysWhy() {
    assertThatThrownBy(() -> batcher.connectRaw().sendText("call"))
        .hasMessageContaining("send a message instead");
  }

  @Test
  void typeIsNotMarked_itMayHaveNoTimers() {
    assertThatThrownBy(() -> tenure.object(Unmarked.class, "x").call(Unmarked::later))
        .hasMessageContaining("@KeepsInstance");
  }
}
