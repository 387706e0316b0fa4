package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.runtime.Application;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A socket's calls across a failover to a host whose jar accepts more than the last one did. */
class MixedJarsTest {
  private static final String DIARY = "diary/x";

  static final class OldJar {
    public static final class Diary extends DurableObject {
      private final Cell<String> text = cell("text", "");

      public void write(String word) {
        text.set(text.get() + word);
      }

      public void retyped(int word) {}

      @ReadOnly
      public void onceReadOnly(String word) {}

      @ReadOnly
      public String read() {
        return text.get();
      }
    }

    private OldJar() {}
  }

  static final class NewJar {
    public static final class Diary extends DurableObject {
      private final Cell<String> text = cell("text", "");

      public void write(String word) {
        text.set(text.get() + word);
      }

      public void retyped(String word) {
        write(word);
      }

      public void onceReadOnly(String word) {
        write(word);
      }

      public void added(String word) {
        write(word);
      }

      @ReadOnly
      public String read() {
        return text.get();
      }
    }

    private NewJar() {}
  }

  private final Workbench bench = new Workbench(1, OldJar.Diary.class);
  private final SimNode edge = bench.cluster.edges.getFirst();
  private final List<Result> results = new ArrayList<>();
  private SimNode owner;
  private Guest guest;

  @BeforeEach
  void openASocket() {
    bench.world.runFor(3000);
    guest = new Guest(bench.cluster, edge, DIARY, "");
    bench.call(DIARY, "write", Map.of("word", ""));
    bench.world.runFor(2000);
    owner = bench.cluster.network.nodes.get(bench.await(DIARY, "read", Map.of(), "").owner());
  }

  @ParameterizedTest
  @ValueSource(strings = {"added", "retyped", "onceReadOnly"})
  void answerOfTheOldJarIsLost_theCallDoesNotApplyAfterALaterOne(String method) {
    bench.cluster.network.cut(owner, edge);
    guest.call(method, Map.of("word", "first"), results::add);
    guest.call("write", Map.of("word", "second"), results::add);
    bench.world.runFor(500);
    failOverToTheNewJar();

    assertThat(text()).isEqualTo("second");
    assertThat(results).hasSize(2).filteredOn(it -> it.code() == Code.OK).hasSize(1);
  }

  @Test
  void oldJarNeverGotTheCalls_theNewOneAppliesBoth() {
    bench.cluster.network.cut(edge, owner);
    guest.call("added", Map.of("word", "first"), results::add);
    guest.call("write", Map.of("word", "second"), results::add);
    failOverToTheNewJar();

    assertThat(text()).isEqualTo("firstsecond");
  }

  @Test
  void callWasMalformed_itsKeyIsStillFreeForTheCorrectedCall() {
    guest.call("write", Map.of("wrong", "a"), "key", results::add);
    guest.call("missing", Map.of("word", "a"), "key", results::add);
    bench.world.runFor(5000);
    guest.call("write", Map.of("word", "a"), "key", results::add);
    guest.call("write", Map.of("word", "a"), "key", results::add);
    bench.world.runFor(5000);
    bench.await(DIARY, "write", Map.of("word", "a"), "key");

    assertThat(results)
        .map(Result::code)
        .containsExactly(Code.BAD_REQUEST, Code.UNKNOWN_METHOD, Code.OK, Code.OK);
    assertThat(text()).isEqualTo("a");
  }

  private void failOverToTheNewJar() {
    owner.kill();
    bench.cluster.otherTypes = Application.of(NewJar.Diary.class)::type;
    bench.world.runFor(9000);
  }

  private String text() {
    return bench.call(DIARY, "read", Map.of()).asString();
  }
}
