package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Alarm;
import io.tenure.api.DurableObject;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AlarmsTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Clock extends DurableObject {
    public void set(String name, Instant time) {
      setAlarm(name, time);
    }

    public void clear(String name) {
      clearAlarm(name);
    }

    public Optional<Instant> timeOf(String name) {
      return alarmTime(name);
    }

    /** Public, which must not let clients call it. */
    @Override
    public void onAlarm(Alarm alarm) {
      emit(alarm.name() + " " + now().getEpochSecond() % 3600 + " #" + alarm.attempt());
      if (alarm.name().equals("tick")) {
        setAlarm("tick", alarm.time().plusSeconds(10));
      } else if (alarm.name().equals("flaky") && alarm.attempt() == 1) {
        throw new IllegalStateException();
      }
    }
  }

  public static final class Deaf extends DurableObject {
    public void set() {
      setAlarm("never heard", now());
    }
  }

  @Test
  void advancingTheClock_runsEachAlarmAtItsTime() {
    var clock = tenure.object(Clock.class, "x");
    clock.call(Clock::set, "tick", tenure.now().plusSeconds(10));
    clock.call(Clock::set, "é\"\n", tenure.now().plusSeconds(99));
    clock.call(Clock::set, "é\"\n", tenure.now().plusSeconds(15));
    clock.call(Clock::set, "cleared", tenure.now().plusSeconds(1));
    clock.call(Clock::clear, "cleared");
    clock.crashOwner();

    tenure.advance(Duration.ofSeconds(25));

    assertThat(clock.events(String.class))
        .containsExactly("tick 10 #1", "é\"\n 15 #1", "tick 20 #1");
    assertThat(clock.call(Clock::timeOf, "tick")).contains(tenure.now().plusSeconds(5));
    assertThat(clock.call(Clock::timeOf, "é\"\n")).isEmpty();
  }

  @Test
  void alarmThatFails_isReportedAndRetried() {
    var clock = tenure.object(Clock.class, "x");
    clock.call(Clock::set, "flaky", tenure.now());

    assertThatThrownBy(() -> tenure.advance(Duration.ofSeconds(5)))
        .isInstanceOf(ObjectFailedException.class);
    tenure.advance(Duration.ofSeconds(5));

    assertThat(clock.events(String.class)).containsExactly("flaky 1 #2");
  }

  @Test
  void oddTimes_neverRingEarlyOrOverflow() {
    var clock = tenure.object(Clock.class, "x");
    clock.call(Clock::set, "past", Instant.MIN);
    clock.call(Clock::set, "never", Instant.MAX);
    clock.call(Clock::set, "soon", tenure.now().plusNanos(1));

    tenure.advance(Duration.ZERO);

    assertThat(clock.events(String.class)).containsExactly("past 0 #1");
  }

  @Test
  void objectWithoutTheHook_cannotSetAnAlarm() {
    assertThatThrownBy(() -> tenure.object(Deaf.class, "x").call(Deaf::set))
        .hasMessageContaining("must override onAlarm");
  }
}
