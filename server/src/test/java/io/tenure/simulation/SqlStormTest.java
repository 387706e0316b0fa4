package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Rejected;
import io.tenure.api.SqlException;
import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.runtime.sql.PlainSqlite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random statements give the same results in objects as in plain SQLite, although the objects miss
 * pages, throw, call each other, move, and lose their hosts.
 */
class SqlStormTest {
  private static final List<String> NAMES = List.of("p", "q", "r");
  private static final int TURNS = 150;

  /** The statements are run before and after the call. The callee and its plan may be null. */
  public record Plan(
      List<String> before, String callee, Plan ofCallee, List<String> after, boolean throwsAtEnd) {}

  public static final class Base extends DurableObject {
    private final Cell<Long> turns = cell("turns", 0L);

    public Base() {
      sql().migrate(1, String.join(";", RandomSql.SCHEMA));
    }

    public List<String> follow(Plan plan) {
      List<String> results = new ArrayList<>(List.of("turn " + turns.update(it -> it + 1)));
      plan.before().forEach(it -> results.add(run(it)));
      if (plan.callee() != null) {
        try {
          results.addAll(object(Base.class, plan.callee()).call(Base::follow, plan.ofCallee()));
        } catch (Rejected _) {
          results.add("refused");
        }
      }
      plan.after().forEach(it -> results.add(run(it)));
      if (plan.throwsAtEnd()) {
        throw new Rejected("as planned");
      }
      return results;
    }

    private String run(String statement) {
      try {
        return sql().query(String.class, statement).toString();
      } catch (SqlException e) {
        return e.reason();
      }
    }
  }

  private final Map<String, PlainSqlite> plain = new HashMap<>();
  private final Map<String, Integer> turns = new HashMap<>();
  private Workbench bench;
  private World world;
  private int moves;
  private boolean usesSavepoints;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("sql.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomStatements_giveWhatPlainSqliteGives(long seed) {
    bench = new Workbench(seed, Base.class);
    world = bench.world;
    for (String name : NAMES) {
      plain.put(name, new PlainSqlite());
      RandomSql.SCHEMA.forEach(plain.get(name)::run);
    }
    for (int turn = 0; turn < TURNS; turn++) {
      String name = world.pick(NAMES);
      world.after(world.nanosBetween(0, 200), () -> disturb(name));
      compare(name, draw(name, /* mayCall= */ true));
    }
    for (String name : NAMES) {
      bench.restartHosts();
      assertThat(compare(name, new Plan(RandomSql.EVERYTHING, null, null, RandomSql.CHECKS, false)))
          .endsWith("[ok]", "[]");
    }
    assertThat(moves).isPositive();
    assertThat(bench.cluster.meters.counter("tenure.host.loads").count()).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void randomSavepointsAmongThem_undoWhatTheyUndoInPlainSqlite(long seed) {
    usesSavepoints = true;
    randomStatements_giveWhatPlainSqliteGives(seed);
  }

  @AfterEach
  void close() {
    plain.values().forEach(PlainSqlite::close);
  }

  private Plan draw(String name, boolean mayCall) {
    var sql = new RandomSql(world.random);
    String callee = world.pick(NAMES);
    boolean calls = mayCall && !callee.equals(name) && world.chance(0.4);
    return new Plan(
        usesSavepoints ? sql.amongSavepoints() : sql.statements(),
        calls ? callee : null,
        calls ? draw(callee, false) : null,
        usesSavepoints ? sql.amongSavepoints() : sql.statements(),
        world.chance(0.2));
  }

  private void disturb(String name) {
    if (world.chance(0.25)) {
      bench.restart(world.pick(bench.cluster.hosts));
    } else if (world.chance(0.05)) {
      SimNode host = world.pick(bench.cluster.hosts);
      host.freeze();
      world.after(world.nanosBetween(0, 3000), host::thaw);
    } else if (world.chance(0.1)) {
      bench
          .cluster
          .laneOf(world.pick(bench.cluster.edges))
          .move(
              "base/" + name,
              world.pick(List.of("a", "c")),
              it -> moves += it.code() == Code.OK ? 1 : 0);
    }
  }

  private List<String> compare(String name, Plan plan) {
    Result result = bench.insist("base/" + name, "follow", Map.of("plan", plan));
    List<String> expected = followPlainly(name, plan);

    assertThat(result.code())
        .as("%s", result.value().toStringUtf8())
        .isEqualTo(plan.throwsAtEnd ? Code.REJECTED : Code.OK);
    if (!plan.throwsAtEnd) {
      assertThat(JsonMapping.VALUES.readValue(result.value().toByteArray(), String[].class))
          .as("%s", plan)
          .containsExactlyElementsOf(expected);
    }
    return expected;
  }

  private List<String> followPlainly(String name, Plan plan) {
    Map<String, Integer> turnsBefore = Map.copyOf(turns);
    plain.values().forEach(it -> it.run("BEGIN"));
    List<String> results = runPlainly(name, plan);
    if (plan.callee != null && plan.ofCallee.throwsAtEnd) {
      plain.get(plan.callee).run("ROLLBACK");
      turns.merge(plan.callee, -1, Integer::sum);
    }
    plain.values().forEach(it -> it.run(plan.throwsAtEnd ? "ROLLBACK" : "COMMIT"));
    if (plan.throwsAtEnd) {
      turns.clear();
      turns.putAll(turnsBefore);
    }
    // A connection keeps a setting of FTS5 that was rolled back, until it reads the schema again.
    plain.values().forEach(it -> it.run("PRAGMA writable_schema = RESET"));
    return results;
  }

  private List<String> runPlainly(String name, Plan plan) {
    List<String> results = new ArrayList<>(List.of("turn " + turns.merge(name, 1, Integer::sum)));
    plan.before.forEach(it -> results.add(plain.get(name).run(it)));
    if (plan.callee != null) {
      List<String> ofCallee = runPlainly(plan.callee, plan.ofCallee);
      results.addAll(plan.ofCallee.throwsAtEnd ? List.of("refused") : ofCallee);
    }
    plan.after.forEach(it -> results.add(plain.get(name).run(it)));
    return results;
  }
}
