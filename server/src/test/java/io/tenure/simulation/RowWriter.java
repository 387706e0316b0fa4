package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** A type whose one method, store, writes rows that no object's code could. */
record RowWriter(Consumer<TurnState> write) implements ObjectType {
  @Override
  public Set<String> methods() {
    return Set.of("store");
  }

  @Override
  public Set<String> readOnlyMethods() {
    return Set.of();
  }

  @Override
  public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
    return Optional.empty();
  }

  @Override
  public Instance newInstance(String object) {
    return (_, _, state) -> {
      write.accept(state);
      return new Outcome.Returned(ByteString.copyFromUtf8("null"));
    };
  }
}
