package io.tenure.runtime.sql;

import io.tenure.host.object.LiveObject;
import io.tenure.host.turn.Turn;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Prints what an indexed insert and a point query cost a host, without any network. The arguments
 * are the number of objects and the rows for each. It is run by hand, on the tests' class path.
 */
public final class SqlCosts {
  private static final int QUERIES = Integer.getInteger("queries", 300_000);
  private static final Migrations SCHEMA =
      Migrations.none()
          .then(
              1,
              "CREATE TABLE orders (id INTEGER PRIMARY KEY, customer TEXT, note TEXT);"
                  + " CREATE INDEX by_customer ON orders (customer)",
              Migrations.Kind.PLAIN);

  private SqlCosts() {}

  public static void main(String[] arguments) {
    for (int round = 0; round < 3; round++) {
      measure(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    }
  }

  private static void measure(int count, int rows) {
    List<LiveObject> objects =
        Stream.generate(() -> new LiveObject(ClaimResult.getDefaultInstance(), 0, 0))
            .limit(count)
            .toList();
    var random = new SplittableRandom();
    long startNanos = System.nanoTime();
    objects.forEach(object -> run(object, "SELECT count(*) FROM orders"));
    long createdNanos = System.nanoTime();
    long bytes = 0;
    for (int i = 0; i < count * rows; i++) {
      String id = new UUID(random.nextLong(), random.nextLong()).toString();
      String insert = "INSERT INTO orders (customer, note) VALUES (?, ?) RETURNING id";
      bytes += run(objects.get(i % count), insert, id.substring(24), id.repeat(3));
    }
    long insertedNanos = System.nanoTime();
    for (int i = 0; i < QUERIES; i++) {
      run(
          objects.get(random.nextInt(count)),
          "SELECT note FROM orders WHERE id = ?",
          1 + random.nextLong(rows));
    }
    System.out.printf(
        "create %.0f us, insert %.1f us and %d bytes, query %.1f us%n",
        (createdNanos - startNanos) / 1e3 / count,
        (insertedNanos - createdNanos) / 1e3 / count / rows,
        bytes / count / rows,
        (System.nanoTime() - insertedNanos) / 1e3 / QUERIES);
  }

  /** Returns the size of the commit. */
  private static int run(LiveObject object, String statement, Object... values) {
    Turn turn = object.newTurn();
    try (var sql = new SqlTurn(turn, SCHEMA, InstantSource.system(), InstantSource.system())) {
      if (sql.run(statement, values, 1, /* mayWrite= */ true).rows().isEmpty()) {
        throw new AssertionError(statement + " gave no row");
      }
      sql.save();
    }
    if (turn.writes().isEmpty()) {
      return 0;
    }
    Commit.Builder next = object.begin(Commit.newBuilder());
    turn.addTo(next);
    Commit commit = next.build();
    object.committed(commit, 0);
    return commit.size();
  }
}
