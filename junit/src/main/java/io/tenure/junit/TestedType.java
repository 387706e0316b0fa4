package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.Failure;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Exposure;
import io.tenure.runtime.InstanceLife;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * A user's type as the extension gives it to the host. It repeats turns and effects, and reports
 * failed hooks.
 */
final class TestedType implements ObjectType {
  private final ObjectType type;
  private final TenureExtension test;

  /** The keys of the effects that have been run, and the outcomes of those that have a stand-in. */
  private final Set<String> begun = new HashSet<>();

  private final Map<String, Outcome> replaced = new HashMap<>();

  /** By object: how many owners were lost in the middle of an effect. Each has taken an epoch. */
  private final Map<String, Long> lostOwners = new HashMap<>();

  TestedType(ObjectType type, TenureExtension test) {
    this.type = type;
    this.test = test;
  }

  @Override
  public Set<String> methods() {
    return type.methods();
  }

  @Override
  public Set<String> readOnlyMethods() {
    return type.readOnlyMethods();
  }

  @Override
  public boolean isYjsRoom() {
    return type.isYjsRoom();
  }

  @Override
  public Map<ByteString, ByteString> rowsLeftByDeletion(TurnState state) {
    return type.rowsLeftByDeletion(state);
  }

  @Override
  public Exposure exposure() {
    return type.exposure();
  }

  /** If the object has no hook for a failure, the test hears of it instead. */
  @Override
  public boolean hasHook(String hook) {
    return hook.equals(UNDELIVERED_HOOK) || hook.equals(EFFECT_HOOK) || type.hasHook(hook);
  }

  @Override
  public InstanceLife instanceLife() {
    return type.instanceLife();
  }

  @Override
  public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
    return type.check(method, arguments);
  }

  /** All runs but the last are by owners that are lost. See {@link LostProgress}. */
  @Override
  public Outcome runEffect(EffectRun run) {
    Outgoing.Effect effect = run.effect();
    Function<ByteString, ?> standIn = test.replacementOf(effect.className());
    if (standIn != null) {
      return replaced.computeIfAbsent(effect.key(), _ -> outcomeOf(standIn, effect.json()));
    }
    int lost = begun.add(effect.key()) ? test.runsPerTurn() - 1 : 0;
    long epoch = run.epoch() + lostOwners.merge(run.object(), (long) lost, Long::sum);
    var saving = new SavingProgress(run.progress(), test.cluster());
    for (; lost > 0; lost--) {
      var _ =
          type.runEffect(
              new EffectRun(run.object(), effect, epoch - lost, new LostProgress(saving)));
    }
    return type.runEffect(new EffectRun(run.object(), effect, epoch, saving));
  }

  private static Outcome outcomeOf(Function<ByteString, ?> standIn, ByteString input) {
    try {
      return new Outcome.Returned(
          ByteString.copyFromUtf8(String.valueOf(Json.of(standIn.apply(input)))));
    } catch (Rejected rejected) {
      return new Outcome.Rejected(
          rejected.getMessage(),
          rejected.code().orElse(""),
          rejected.data().map(Json::toString).orElse("null"));
    } catch (RuntimeException e) {
      return new Outcome.Failed(e.toString());
    }
  }

  @Override
  public Instance newInstance(String object) {
    return new RepeatingInstance(object);
  }

  private final class RepeatingInstance implements Instance {
    private final String object;
    private Instance instance;

    RepeatingInstance(String object) {
      this.object = object;
      this.instance = type.newInstance(object);
    }

    @Override
    public Outcome run(String method, Arguments arguments, TurnState state) {
      if (arguments.report() != null
          && !(method.equals(EFFECT_HOOK)
              ? type.hasHook(EFFECT_HOOK)
              : type.hasHook(UNDELIVERED_HOOK))) {
        return standInForHook(method, arguments.report().answer().failure());
      }
      var turn = (Turn) state;
      CallJournal journal = turn.callJournal();
      int runs = type.instanceLife().isKept() ? 1 : test.runsPerTurn();
      for (int run = 1; run < runs; run++) {
        Outcome discarded = instance.run(method, arguments, turn.fork());
        if (journal.wanted() != null) {
          return discarded;
        }
        journal.rewind();
        instance = type.newInstance(object);
      }
      Outcome outcome = instance.run(method, arguments, turn);
      if (!turn.isToBeRepeated()) {
        noteIfHook(method, arguments, journal.checked(outcome));
      }
      return outcome;
    }

    @Override
    public void discard() {
      instance.discard();
    }

    @Override
    public boolean isLost() {
      return instance.isLost();
    }

    @Override
    public long nextTimerNanos() {
      return instance.nextTimerNanos();
    }

    @Override
    public long timerClockNanos() {
      return instance.timerClockNanos();
    }

    private Outcome standInForHook(String hook, Failure failure) {
      if (failure != null) {
        test.cluster()
            .hookRan(
                object,
                hook,
                "%s has no %s to hear of this: %s".formatted(object, hook, failure.detail()));
      }
      return new Outcome.Returned(ByteString.EMPTY);
    }

    private void noteIfHook(String method, Arguments arguments, Outcome outcome) {
      if (arguments.report() != null && test.isSettling()) {
        String failure = "%s of %s must not fail: %s".formatted(method, object, outcome);
        test.cluster()
            .hookRan(object, method, outcome instanceof Outcome.Returned ? null : failure);
      } else if (Set.of(ALARM_HOOK, PRESENCE_HOOK, SOCKET_CLOSE_HOOK, TIMER).contains(method)) {
        test.cluster()
            .hookRan(
                object,
                method + arguments.json().toStringUtf8(),
                outcome instanceof Outcome.Failed(String detail) ? detail : null);
      }
    }
  }
}
