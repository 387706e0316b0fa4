package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** One object whose turns run whatever a test gives them. */
final class SqlDesk {
  private static final ScopedValue<Consumer<Desk>> CODE = ScopedValue.newInstance();

  public static final class Desk extends DurableObject {
    public void write() {
      CODE.get().accept(this);
    }

    @ReadOnly
    public void read() {
      CODE.get().accept(this);
    }

    Sql database() {
      return sql();
    }

    void delete() {
      deleteObject();
    }
  }

  final TestObject object = TestObject.of(Desk.class);

  Outcome run(String method, Consumer<Desk> code) {
    return ScopedValue.where(CODE, code).call(() -> object.run(method));
  }

  Outcome attempt(Consumer<Sql> code) {
    return run("write", desk -> code.accept(desk.database()));
  }

  /** The result of a turn that must return. */
  <T> T get(Function<Sql, T> code) {
    List<T> result = new ArrayList<>();
    assertThat(attempt(sql -> result.add(code.apply(sql)))).isInstanceOf(Outcome.Returned.class);
    return result.getFirst();
  }

  int execute(String statement, Object... values) {
    return get(sql -> sql.execute(statement, values));
  }

  <T> List<T> query(Class<T> type, String statement, Object... values) {
    return get(sql -> sql.query(type, statement, values));
  }

  /** What the caller is told of a turn that must fail. */
  String failureOf(Consumer<Sql> code) {
    Outcome outcome = attempt(code);
    assertThat(outcome).isInstanceOf(Outcome.Failed.class);
    return ((Outcome.Failed) outcome).detail();
  }

  long storedBytes() {
    return object.state.entries.values().stream().mapToLong(it -> it.size()).sum();
  }
}
