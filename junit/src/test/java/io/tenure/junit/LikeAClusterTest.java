package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Code gets the same answers from the extension as from a cluster. */
class LikeAClusterTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Lodge extends DurableObject {
    private final Cell<Long> charges = cell("charges", 0L);
    private final Cell<Boolean> isBilled = cell("isBilled", false);

    private int visits;

    public int visit() {
      return ++visits;
    }

    public void close() {
      deleteObject();
    }

    public void bill() {
      setAlarm("bill", now());
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      if (alarm.name().equals("agent")) {
        object(Lodge.class, "agent").call(Lodge::chargeGuestFrom, alarm.time().plusSeconds(5));
        return;
      }
      object(Lodge.class, "guest").call(Lodge::charge);
      if (alarm.attempt() < 3) {
        if (alarm.name().equals("refund")) {
          object(Lodge.class, "guest").call(Lodge::refund);
        }
        throw new Rejected("not yet");
      }
      isBilled.set(true);
    }

    public void chargeBothAndRefuse() {
      object(Lodge.class, "guest").call(Lodge::charge);
      object(Lodge.class, "register").independently().call(Lodge::charge);
      object(Lodge.class, "register").independently().call(Lodge::charge);
      throw new Rejected("full");
    }

    public void chargeAndTryTheAgent() {
      object(Lodge.class, "guest").call(Lodge::charge);
      try {
        object(Lodge.class, "agent").call(Lodge::chargeGuestFrom, now().plusSeconds(1));
      } catch (Rejected _) {
        isBilled.set(true);
      }
    }

    public void billAndRefund() {
      setAlarm("refund", now());
    }

    public void refund() {
      charges.update(it -> it - 1);
    }

    @ReadOnly
    public boolean isBilled() {
      return isBilled.get();
    }

    public void billByAgent() {
      setAlarm("agent", now());
    }

    public void chargeGuestFrom(Instant time) {
      object(Lodge.class, "guest").call(Lodge::charge);
      if (now().isBefore(time)) {
        throw new Rejected("not yet");
      }
    }

    public void charge() {
      charges.update(it -> it + 1);
    }

    @ReadOnly
    public long charges() {
      return charges.get();
    }

    public int firstUnitOf(String text) {
      return text.charAt(0);
    }
  }

  public static final class Invitation extends DurableObject {
    private final Cell<String> code = cell("code", randomId());

    public String code() {
      return code.get();
    }
  }

  @Test
  void aCellsInitialValueIsARandomId_theObjectFailsInsteadOfGivingOutOneThatItForgets() {
    assertThatThrownBy(() -> tenure.object(Invitation.class, "x").call(Invitation::code))
        .hasMessageContaining("constructor may not draw a randomId()");
  }

  @Test
  void alarmFailsAfterItsCall_theCallAppliesOnceForEachTimeThatItWasSet() {
    for (long bills = 1; bills <= 2; bills++) {
      tenure.object(Lodge.class, "x").call(Lodge::bill);
      tenure.advance(Duration.ofMinutes(1));

      assertThat(tenure.object(Lodge.class, "guest").call(Lodge::charges)).isEqualTo(bills);
    }
  }

  @Test
  void objectIsDeleted_itsInstanceIsDiscarded() {
    tenure.runsPerTurn(1);
    var lodge = tenure.object(Lodge.class, "x");
    lodge.call(Lodge::visit);
    assertThat(lodge.call(Lodge::visit)).isEqualTo(2);

    lodge.call(Lodge::close);
    assertThat(lodge.call(Lodge::visit)).isEqualTo(1);
  }

  @Test
  void alarmsCalleeFailsAfterACallOfItsOwn_thatCallAppliesOnce() {
    tenure.object(Lodge.class, "x").call(Lodge::billByAgent);
    tenure.advance(Duration.ofMinutes(1));

    assertThat(tenure.object(Lodge.class, "guest").call(Lodge::charges)).isOne();
  }

  @Test
  void alarmRefundsAndThrowsTwice_onlyTheAttemptThatReturnsCounts() {
    var lodge = tenure.object(Lodge.class, "x");
    lodge.call(Lodge::billAndRefund);
    tenure.advance(Duration.ofMinutes(1));

    assertThat(lodge.call(Lodge::isBilled)).isTrue();
    assertThat(tenure.object(Lodge.class, "guest").call(Lodge::charges)).isOne();
  }

  @Test
  void turnThrowsAfterItsCalls_onlyTheIndependentOnesStayDone() {
    var lodge = tenure.object(Lodge.class, "x");

    assertThatThrownBy(() -> lodge.call(Lodge::chargeBothAndRefuse)).isInstanceOf(Rejected.class);

    assertThat(tenure.object(Lodge.class, "guest").call(Lodge::charges)).isZero();
    assertThat(tenure.object(Lodge.class, "register").call(Lodge::charges)).isEqualTo(2);
  }

  @Test
  void turnCatchesItsCalleesRejection_theCallsOfThatCalleeAreRolledBack() {
    tenure.object(Lodge.class, "x").call(Lodge::chargeAndTryTheAgent);

    assertThat(tenure.object(Lodge.class, "guest").call(Lodge::charges)).isOne();
  }

  @Test
  void argumentIsHalfAnEmoji_itArrivesAsItIs() {
    assertThat(tenure.object(Lodge.class, "x").call(Lodge::firstUnitOf, "\ud83d"))
        .isEqualTo(0xd83d);
  }
}
