package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Exposure;
import io.tenure.runtime.InstanceLife;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.outgoing.EffectRun;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Tells of every turn as it starts. Reads of empty state may run under a trial lease instead. */
record WatchedType(ObjectType type, Consumer<String> onTurn, Consumer<String> onEmptyRead)
    implements ObjectType {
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

  @Override
  public boolean mayHavePlainFields() {
    return type.mayHavePlainFields();
  }

  @Override
  public boolean hasHook(String hook) {
    return type.hasHook(hook);
  }

  @Override
  public InstanceLife instanceLife() {
    return type.instanceLife();
  }

  @Override
  public Outcome runEffect(EffectRun run) {
    onTurn.accept(run.object());
    return type.runEffect(run);
  }

  @Override
  public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
    return type.check(method, arguments);
  }

  @Override
  public Instance newInstance(String object) {
    Instance instance = type.newInstance(object);
    return new Instance() {
      @Override
      public Outcome run(String method, Arguments arguments, TurnState state) {
        if (state.lastEvent() > 0 || !readOnlyMethods().contains(method)) {
          onTurn.accept(object);
        } else {
          onEmptyRead.accept(object);
        }
        return instance.run(method, arguments, state);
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
    };
  }
}
