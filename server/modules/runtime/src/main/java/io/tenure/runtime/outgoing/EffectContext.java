package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import io.tenure.api.Effect;
import io.tenure.api.TypeOf;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.lang.reflect.Type;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** What one run of a Java effect is given. The effect may use it from several threads. */
final class EffectContext implements Effect.Context {
  private final EffectRun run;
  private final Environment environment;
  private final Function<Type, ValueCodec> codecs;
  private final Set<String> stepNames = ConcurrentHashMap.newKeySet(0);
  private final StreamedText streamed = new StreamedText();
  private volatile boolean isUnread;
  private volatile Violation unreadableStep;

  EffectContext(EffectRun run, Environment environment, Function<Type, ValueCodec> codecs) {
    this.run = run;
    this.environment = environment;
    this.codecs = codecs;
  }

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

  @Override
  public boolean write(byte[] bytes) throws InterruptedException {
    streamed.requireWhole();
    return send(bytes);
  }

  @Override
  public boolean write(String text) throws InterruptedException {
    return send(streamed.encode(text));
  }

  private boolean send(byte[] bytes) throws InterruptedException {
    boolean isRead = EffectSteps.await(run.progress().write(ByteString.copyFrom(bytes)));
    isUnread = !isRead;
    return isRead;
  }

  /** An effect may stop anywhere once nobody reads its response. */
  void requireWholeText() {
    if (!isUnread) {
      streamed.requireWhole();
    }
  }

  @Override
  public <T> T step(String name, Class<T> type, Callable<T> work) throws Exception {
    return stepOfType(name, type, work);
  }

  @Override
  public <T> T step(String name, TypeOf<T> type, Callable<T> work) throws Exception {
    return stepOfType(name, type.type(), work);
  }

  /** The first run gets a copy too, so that it sees just what a later one would. */
  @SuppressWarnings("unchecked") // A codec makes instances of its type, or of its wrapper.
  private <T> T stepOfType(String name, Type type, Callable<T> work) throws Exception {
    throwIfUnreadable();
    ValueCodec codec = codecs.apply(type);
    if (!stepNames.add(EffectSteps.checkedName(name))) {
      throw new Violation(
          "two steps are named '" + name + "'; in a loop, put a number in the name");
    }
    EffectSteps steps = run.progress().steps();
    Optional<ByteString> saved = EffectSteps.await(steps.find(name));
    if (saved.isPresent()) {
      return (T) decodeSaved(name, saved.get(), codec);
    }
    ByteString result = resultOf(name, work, codec);
    var _ = EffectSteps.await(steps.save(name, result));
    return (T) codec.decode(result);
  }

  private ByteString resultOf(String name, Callable<?> work, ValueCodec codec) throws Exception {
    Object value;
    try {
      value = work.call();
    } catch (Throwable e) {
      // The effect may try the step again.
      stepNames.remove(name);
      throw e;
    }
    try {
      return codec.encode(value, ValueCodec.FIRST_VERSION);
    } catch (UnfitValue e) {
      throw new Violation(
          Limits.shorten(
              "the result of the step '%s' cannot be saved: %s".formatted(name, e.getMessage())),
          e);
    }
  }

  private Object decodeSaved(String name, ByteString result, ValueCodec codec) {
    try {
      return codec.decode(result);
    } catch (UnfitValue e) {
      String why =
          "the effect %s waits for a jar that can read its step '%s': %s"
              .formatted(run.effect().className(), name, e.getMessage());
      unreadableStep = new Violation(Limits.shorten(why), e);
      throw unreadableStep;
    }
  }

  /** If this is not null, the run does not count, whatever the effect has caught. */
  Violation unreadableStep() {
    return unreadableStep;
  }

  void throwIfUnreadable() {
    if (unreadableStep != null) {
      throw unreadableStep;
    }
  }
}
