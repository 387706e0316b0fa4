package io.tenure.host.code;

import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import java.util.Optional;
import java.util.Set;

/**
 * Stands in for a type that this host's jars lack. Such an object's alarms fail and are postponed
 * like any others, so that they neither get lost nor hold up the rest of their shard's. Its other
 * hooks fail and are retried in the same way.
 */
public record UnknownType() implements ObjectType {
  @Override
  public Set<String> methods() {
    return Set.of();
  }

  @Override
  public Set<String> readOnlyMethods() {
    return Set.of();
  }

  @Override
  public boolean hasHook(String hook) {
    return hook.equals(UNDELIVERED_HOOK) || hook.equals(EFFECT_HOOK);
  }

  @Override
  public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
    return Optional.empty();
  }

  @Override
  public Instance newInstance(String object) {
    return (_, _, _) -> new Outcome.Failed("this host has no such type");
  }
}
