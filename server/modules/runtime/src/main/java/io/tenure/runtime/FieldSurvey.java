package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.Effect;
import io.tenure.api.Json;
import io.tenure.api.spi.ObjectContext;
import io.tenure.runtime.fields.DeclaredFields;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.shapes.DeclaredMigration;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Constructs an object on empty state, to learn its cells, maps and logs. Only its constructor
 * knows their names and migrations. A constructor may not write, so nothing comes of it.
 */
final class FieldSurvey extends UserObject {
  final DeclaredFields fields = new DeclaredFields();

  private Optional<Throwable> failure = Optional.empty();
  private Optional<String> refusedCell = Optional.empty();

  private boolean hasReadEnvironment;
  private boolean hasComputedFields;

  /** Null unless the constructor has asked for it. */
  private SqlEngine.Database database;

  /** Runs the user's code on this thread. The object is named as "type/name". */
  FieldSurvey(UserType type, String object) {
    super(type, object);
    var offer = new ArrayDeque<ObjectContext>(List.of(this));
    beginRun(new GuardedState(new EmptyState()), new Arguments(ByteString.EMPTY, false));
    beginConstruction();
    try {
      var _ = ScopedValue.where(OFFERED, offer::poll).call(type::construct);
    } catch (Throwable e) {
      failure = Optional.of(e);
    } finally {
      endRun();
    }
  }

  /** What the constructor threw. The fields that it would have declared later are then unknown. */
  Optional<Throwable> failure() {
    return failure;
  }

  /** Why a cell or its initial value cannot be stored, whatever the object's name and state. */
  Optional<String> refusedCell() {
    return refusedCell;
  }

  /** Whether a field was declared after a setting or the time was read, which may name it. */
  boolean hasComputedFields() {
    return hasComputedFields;
  }

  @Override
  public String config(String name, String fallback) {
    hasReadEnvironment = true;
    return super.config(name, fallback);
  }

  @Override
  public Instant now() {
    hasReadEnvironment = true;
    return super.now();
  }

  List<DeclaredMigration> migrations(String typeName) {
    return database == null ? List.of() : database.rehearseMigrations(typeName);
  }

  @Override
  public SqlEngine.Database sql() {
    database = super.sql();
    return database;
  }

  @Override
  public <T> Cell<T> cell(String field, Type valueType, T initial) {
    hasComputedFields |= hasReadEnvironment;
    try {
      return fields.add(super.cell(field, valueType, initial));
    } catch (Violation e) {
      refusedCell = Optional.of(e.getMessage());
      throw e;
    }
  }

  @Override
  public <V> DurableMap<V> map(String field, Type valueType) {
    hasComputedFields |= hasReadEnvironment;
    return fields.add(super.map(field, valueType));
  }

  @Override
  public <E> DurableLog<E> log(String field, Type entryType, long keep) {
    hasComputedFields |= hasReadEnvironment;
    return fields.add(super.log(field, entryType, keep));
  }

  @Override
  public List<String> openSockets() {
    return List.of();
  }

  @Override
  public Optional<Json> attachmentOf(String socket) {
    return Optional.empty();
  }

  /** Nothing ever runs its tasks. */
  @Override
  public ScheduledExecutorService turnScheduler() {
    return new TurnScheduler(this, services().environment().elapsedNanos());
  }

  @Override
  public String startEffect(Effect effect) {
    throw EmptyState.cannotWrite();
  }

  @Override
  public Outcome run(String method, Arguments arguments, TurnState state) {
    throw new UnsupportedOperationException("a survey serves no calls");
  }
}
