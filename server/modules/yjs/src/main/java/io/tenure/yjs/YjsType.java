package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Application;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The built-in type {@code yjs}. It is the ordinary class {@link Yjs}, and one thing that no user's
 * class has: rows that outlive its deletion. See {@link DeletedAuthors}.
 */
public final class YjsType implements ObjectType {
  /** That of the running turn. */
  static final ScopedValue<TurnState> STATE = ScopedValue.newInstance();

  private final ObjectType document = Application.of(Yjs.class).type(Yjs.TYPE).orElseThrow();

  @Override
  public Set<String> methods() {
    return document.methods();
  }

  @Override
  public Set<String> readOnlyMethods() {
    return document.readOnlyMethods();
  }

  @Override
  public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
    return document.check(method, arguments);
  }

  @Override
  public Instance newInstance(String object) {
    Instance instance = document.newInstance(object);
    return (method, arguments, state) ->
        ScopedValue.where(STATE, state).call(() -> instance.run(method, arguments, state));
  }

  @Override
  public Map<ByteString, ByteString> rowsLeftByDeletion(TurnState state) {
    return DeletedAuthors.rowAdding(StoredAuthors.in(state, /* fieldPrefix= */ ""), state);
  }
}
