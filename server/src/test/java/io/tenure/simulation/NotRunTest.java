package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.runtime.Application;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code InterruptedWorkTest} has the same cases in TypeScript, on real processes. */
class NotRunTest {
  public static final class Patient extends DurableObject {
    private final DurableLog<String> notes = log("notes", String.class);

    public void begin() {
      notes.append("call");
      setAlarm("now", now());
    }

    public void note(String text) {
      notes.append(text);
    }

    @ReadOnly
    public String notes() {
      return String.join(",", notes.last(20));
    }

    @Override
    protected void onPresence(Presence change) {
      if (change.first() && !notes.last(20).contains("first")) {
        notes.append("first");
      }
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      notes.append("attempt " + alarm.attempt());
      object(Patient.class, name()).send(Patient::note, "a");
      object(Patient.class, name()).send(Patient::note, "b");
    }
  }

  /** Finds no room for the first few turns of one method. */
  private static final class Crowded implements ObjectType {
    private final ObjectType real = Application.of(Patient.class).type("patient").orElseThrow();
    private final String refusedMethod;
    private int refusalsLeft = 3;

    Crowded(String refusedMethod) {
      this.refusedMethod = refusedMethod;
    }

    @Override
    public Instance newInstance(String object) {
      Instance instance = real.newInstance(object);
      return (method, arguments, state) -> {
        if (method.equals(refusedMethod) && refusalsLeft > 0) {
          refusalsLeft--;
          return Outcome.notRun("there is no room");
        }
        return instance.run(method, arguments, state);
      };
    }

    @Override
    public Set<String> methods() {
      return real.methods();
    }

    @Override
    public Set<String> readOnlyMethods() {
      return real.readOnlyMethods();
    }

    @Override
    public boolean hasHook(String hook) {
      return real.hasHook(hook);
    }

    @Override
    public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
      return real.check(method, arguments);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {ObjectType.PRESENCE_HOOK, ObjectType.ALARM_HOOK, "note"})
  void workFindsNoRoom_itKeepsItsPlaceAndItsAttempts(String refusedMethod) {
    var type = new Crowded(refusedMethod);
    var party = new Party(1, "patient/x");
    party.cluster.otherTypes = _ -> Optional.of(type);

    for (int tries = 1; party.call("begin").code() != Code.OK; tries++) {
      assertThat(tries).isLessThan(10);
    }
    party.world.runFor(30_000);

    assertThat(type.refusalsLeft).isZero();
    assertThat(party.call("notes").value().toStringUtf8())
        .isEqualTo("\"first,call,attempt 1,a,b\"");
  }
}
