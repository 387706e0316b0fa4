package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.Effect;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.EffectInputs;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.runtime.outgoing.Outgoing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** What an object under test can reach: the test's other objects, and its stand-ins for effects. */
final class Neighbours {
  /** By the name of the effect's class. */
  final Map<String, Function<ByteString, ?>> replacements = new ConcurrentHashMap<>();

  private final Function<String, Optional<SimulatedOwner>> owners;

  /** Owners are looked up by "type/name". */
  Neighbours(Function<String, Optional<SimulatedOwner>> owners) {
    this.owners = owners;
  }

  CallAnswer deliver(String sender, Outgoing.Message message) {
    return owners
        .apply(message.receiver())
        .map(
            owner ->
                owner.serve(
                    sender,
                    message.method(),
                    message.json(),
                    true,
                    List.of(),
                    new AppliedCalls(this)))
        .orElseGet(() -> unknown(message.receiver()));
  }

  CallAnswer call(
      String caller, List<String> waitingForCaller, ObjectCall call, AppliedCalls calleesCalls) {
    List<String> chain = new ArrayList<>(waitingForCaller);
    chain.add(caller);
    if (chain.contains(call.callee())) {
      return CallAnswer.cycle(chain.subList(chain.indexOf(call.callee()), chain.size()));
    }
    return owners
        .apply(call.callee())
        .map(
            owner ->
                owner.serve(
                    caller, call.method(), call.arguments(), call.mayWrite(), chain, calleesCalls))
        .orElseGet(() -> unknown(call.callee()));
  }

  boolean writes(ObjectCall call) {
    return owners.apply(call.callee()).filter(it -> !it.isReadOnly(call.method())).isPresent();
  }

  <E extends Effect> void replace(Class<E> type, Function<? super E, ?> replacement) {
    var inputs = new EffectInputs(type.getClassLoader());
    replacements.put(
        type.getName(), input -> replacement.apply(type.cast(inputs.read(input, type))));
  }

  /** The outcome of the test's stand-in for this effect, if there is one. */
  Optional<CallAnswer> replacementOf(Outgoing.Effect effect) {
    return Optional.ofNullable(replacements.get(effect.className()))
        .map(replacement -> run(replacement, effect.json()));
  }

  private static CallAnswer run(Function<ByteString, ?> replacement, ByteString input) {
    try {
      Json value = Json.of(replacement.apply(input));
      return new CallAnswer.Returned(ByteString.copyFromUtf8(String.valueOf(value)));
    } catch (Rejected rejected) {
      return new CallAnswer.Rejected(
          new Outcome.Rejected(
              rejected.getMessage(),
              rejected.code().orElse(""),
              rejected.data().map(Json::toString).orElse("null")));
    } catch (RuntimeException e) {
      return new CallAnswer.Failed("effect_failed", e.toString());
    }
  }

  private static CallAnswer unknown(String object) {
    return new CallAnswer.Failed(
        "unknown_type",
        "the test knows no class for " + object + "; get any object of that class from it first");
  }
}
