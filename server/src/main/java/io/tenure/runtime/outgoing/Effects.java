package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.Json;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Violation;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.values.UnfitValue;
import java.util.Optional;
import java.util.UUID;

/**
 * The effects of one type's objects. An effect is stored as the name of its class and its members,
 * so that any later owner can run it. Any thread may use this.
 */
public final class Effects {
  /** What the hook's arguments hold. The effect's class is known only once they have been read. */
  private record Report(String key, String className, Json effect, Json value, Failure failure) {}

  private final ClassLoader loader;
  private final Environment environment;
  private final Failures failures;
  private final EffectInputs inputs;

  public Effects(String typeName, ClassLoader loader, Environment environment) {
    this.loader = loader;
    this.inputs = new EffectInputs(loader);
    this.environment = environment;
    this.failures = new Failures("an effect of " + typeName, System::nanoTime);
  }

  /** One that could not be read back fails its turn now, and not its host later. */
  public Outgoing.Effect store(Effect effect) {
    if (!effect.getClass().isRecord()) {
      throw new Violation("an effect must be a record, so that it can be saved and run elsewhere");
    }
    String className = effect.getClass().getName();
    try {
      return new Outgoing.Effect(UUID.randomUUID().toString(), className, inputs.write(effect));
    } catch (UnfitValue e) {
      throw new Violation(
          Limits.shorten("the effect " + className + " cannot be read back: " + e.getMessage()), e);
    }
  }

  /** Runs the user's code on this thread, and lets nothing that it throws escape. */
  public Outcome run(EffectRun run) {
    Thread thread = Thread.currentThread();
    ClassLoader hostLoader = thread.getContextClassLoader();
    Effect effect = null;
    try {
      thread.setContextClassLoader(loader);
      effect = restore(run.effect().className(), run.effect().json());
      Object value = effect.run(new RunContext(run, environment));
      return new Outcome.Returned(JsonEncoder.EFFECT_RESULTS.encode(value));
    } catch (InterruptedException _) {
      return new Outcome.Failed("the effect was interrupted");
    } catch (Throwable e) {
      Outcome failure = failures.outcomeOf(e, run.object());
      // An effect that could not be read back has not run, and another jar may be able to read it.
      return effect != null
          ? failure
          : new Outcome.Unavailable("this jar cannot read the effect", /* hasCalledOut= */ false);
    } finally {
      thread.setContextClassLoader(hostLoader);
    }
  }

  /** What the object is told if this was the effect's last attempt. */
  public static CallAnswer answerOf(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Returned(var json) -> new CallAnswer.Returned(json);
      case Outcome.Rejected rejected -> new CallAnswer.Rejected(rejected);
      case Outcome.Failed(var detail) -> new CallAnswer.Failed("effect_failed", detail);
      default -> new CallAnswer.Failed("effect_failed", "the effect failed");
    };
  }

  /** The arguments of the hook that hears how an effect ended. */
  public static Arguments report(Outgoing.Effect effect, CallAnswer answer) {
    String json =
        "{\"key\":%s,\"className\":%s,\"effect\":%s,\"value\":%s,\"failure\":%s}"
            .formatted(
                Json.of(effect.key()),
                Json.of(effect.className()),
                effect.json().toStringUtf8(),
                answer instanceof CallAnswer.Returned(var value) ? value.toStringUtf8() : null,
                Json.of(answer.failure()));
    return new Arguments(ByteString.copyFromUtf8(json), /* fromQuery= */ false);
  }

  /** Reads what {@link #report} wrote. */
  public EffectResult resultIn(Arguments arguments) {
    var report = (Report) Invocations.read(arguments.json(), Report.class);
    Effect effect = restore(report.className, ByteString.copyFromUtf8(report.effect.toString()));
    return new EffectResult(report.key, effect, report.value, Optional.ofNullable(report.failure));
  }

  private Effect restore(String className, ByteString json) {
    try {
      Class<?> type = Class.forName(className, /* initialize= */ false, loader);
      return inputs.read(json, type.asSubclass(Effect.class));
    } catch (ClassNotFoundException | ClassCastException | UnfitValue e) {
      throw new Violation(
          Limits.shorten("the effect " + className + " cannot be read back from JSON"), e);
    }
  }

  private record RunContext(EffectRun run, Environment environment) implements Effect.Context {
    @Override
    public String key() {
      return run.effect().key();
    }

    @Override
    public long epoch() {
      return run.epoch();
    }

    @Override
    public String config(String name) {
      return environment.valueOf(name, null);
    }

    @Override
    public void emit(Object data) throws InterruptedException {
      run.progress().emit(JsonEncoder.EVENTS.encode(data));
    }
  }
}
