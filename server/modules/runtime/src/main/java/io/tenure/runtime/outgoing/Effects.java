package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Violation;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.loading.JarLoader;
import io.tenure.runtime.values.UnfitValue;
import java.util.Optional;

/**
 * The effects of one type's objects. An effect is stored as the name of its class and its members,
 * so that any later owner can run it. Any thread may use this.
 */
public final class Effects {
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
  public Outgoing.Effect store(String key, Effect effect) {
    if (!effect.getClass().isRecord()) {
      throw new Violation("an effect must be a record, so that it can be saved and run elsewhere");
    }
    String className = effect.getClass().getName();
    try {
      return new Outgoing.Effect(key, className, inputs.write(effect));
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
    var context = new EffectContext(run, environment, inputs::codecOf);
    try {
      thread.setContextClassLoader(loader);
      effect = restore(run.effect().className(), run.effect().json());
      Object value = effect.run(context);
      context.throwIfUnreadable();
      context.requireWholeText();
      ByteString json = JsonEncoder.EFFECT_RESULTS.encode(value);
      return new Outcome.Returned(AcceptedJson.accept(json, "an effect's result"));
    } catch (InterruptedException _) {
      return new Outcome.Failed("the effect was interrupted");
    } catch (Throwable e) {
      if (loader instanceof JarLoader jars && jars.noteIfClassIsBroken(e)) {
        return Outcome.notRun("its code has to be loaded afresh");
      }
      if (run.progress().isStopped()) {
        // Libraries report an interruption with all kinds of exceptions, and none is a bug to log.
        return new Outcome.Failed("the effect was interrupted");
      }
      if (context.unreadableStep() != null) {
        var _ = failures.outcomeOf(context.unreadableStep(), run.object());
        return Outcome.notRun("this jar cannot read a step of the effect");
      }
      Outcome failure = failures.outcomeOf(e, run.object());
      if (effect != null && failure instanceof Outcome.Unavailable late && late.hasCalledOut()) {
        // Only a turn is tried again for nothing after a timeout.
        return new Outcome.Failed(late.detail());
      }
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

  /** What the hook hears of an effect that has ended. */
  public EffectResult resultOf(Outgoing.Effect effect, CallAnswer answer) {
    return new EffectResult(
        effect.key(),
        restore(effect.className(), effect.json()),
        answer instanceof CallAnswer.Returned(var json)
            ? AcceptedJson.value(json.toStringUtf8())
            : null,
        Optional.ofNullable(answer.failure()));
  }

  /** Empty if this jar could start the effect. It runs the constructors of its members. */
  public Optional<String> whyUnreadable(Outgoing.Effect effect) {
    try {
      var _ = restore(effect.className(), effect.json());
      return Optional.empty();
    } catch (Violation e) {
      return Optional.of(e.getMessage());
    }
  }

  private Effect restore(String className, ByteString json) {
    try {
      Class<?> type = Class.forName(className, /* initialize= */ false, loader);
      return inputs.read(json, type.asSubclass(Effect.class));
    } catch (ClassNotFoundException | ClassCastException | UnfitValue e) {
      String why = e instanceof UnfitValue ? e.getMessage() : "the jar has no such effect";
      throw new Violation(
          Limits.shorten("the effect " + className + " cannot be read back from JSON: " + why), e);
    }
  }
}
