package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.EmptyState;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.RoomDocument;
import io.tenure.runtime.RoomInstance;
import io.tenure.runtime.SampleNames;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.shapes.DeclaredMigration;
import io.tenure.runtime.sql.ObjectSql;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Constructs an object on empty state, to learn its SQL migrations, since their scripts may be
 * computed. Stored bundles have no request for that. So it asks for the turn of a timer that does
 * not exist, in which only the constructor runs.
 */
final class MigrationSurvey extends ScriptObject {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(10);

  private static final Arguments NO_TIMER =
      new Arguments(ByteString.copyFromUtf8("-1"), /* fromQuery= */ false);

  private final Worker worker;

  /** Null unless the constructor has asked for it. */
  private ObjectSql database;

  private boolean hasFailed;

  private MigrationSurvey(ScriptType type, String name, Worker worker) {
    super(type, type.name + "/" + name);
    this.worker = worker;
  }

  /** Its process serves no turn, so none meets what these constructors have left in a module. */
  static List<DeclaredMigration> of(Collection<ScriptType> types, NodeProgram program) {
    List<DeclaredMigration> found = new ArrayList<>();
    Worker worker = program.start("turns");
    try {
      for (ScriptType type : types) {
        if (!worker.isUsable()) {
          worker.close();
          worker = program.start("turns");
        }
        found.addAll(migrationsOf(type, worker));
      }
      return found;
    } finally {
      worker.close();
    }
  }

  /** If the constructor takes no name, the run that has got furthest counts. */
  private static List<DeclaredMigration> migrationsOf(ScriptType type, Worker worker) {
    List<DeclaredMigration> most = List.of();
    for (String name : SampleNames.ALL) {
      var survey = new MigrationSurvey(type, name, worker);
      List<DeclaredMigration> found = survey.findMigrations();
      most = found.size() > most.size() ? found : most;
      if (!survey.hasFailed || !worker.isUsable()) {
        break;
      }
    }
    return most;
  }

  private List<DeclaredMigration> findMigrations() {
    var ended = new CompletableFuture<Void>();
    var _ =
        ended
            .orTimeout(TIME_LIMIT.toSeconds(), TimeUnit.SECONDS)
            .exceptionally(
                _ -> {
                  worker.close();
                  return null;
                });
    RoomDocument.Factory documents = type().documents();
    ObjectType.Instance instance =
        documents == null ? this : new RoomInstance(this, documents, type().name + "/" + name());
    hasFailed =
        !(instance.run(ObjectType.TIMER, NO_TIMER, new EmptyState()) instanceof Outcome.Returned);
    ended.complete(null);
    return database == null ? List.of() : database.rehearseMigrations(type().name);
  }

  @Override
  public Outcome run(String timer, Arguments arguments, TurnState state) {
    var method = new ScriptType.Method(timer, timer, type().name, true, null, null);
    Frame.Builder start =
        ScriptArguments.addTo(startOf(method, arguments), method, arguments)
            .add(name())
            .add(INSTANCE_NUMBERS.incrementAndGet());
    beginRun(new GuardedState(state), arguments);
    try {
      return new ScriptRun(this, method, arguments).runOn(worker, start.add(fields().inputs()));
    } catch (IOException | RuntimeException e) {
      // If it is the constructor that has failed, what it would have declared later is unknown.
      return Outcome.notRun(e.toString());
    } finally {
      endRun();
    }
  }

  @Override
  public List<String> openSockets() {
    return List.of();
  }

  @Override
  public ObjectSql sql() {
    database = super.sql();
    return database;
  }
}
