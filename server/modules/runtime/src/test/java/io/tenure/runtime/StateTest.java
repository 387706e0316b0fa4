package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.TypeOf;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Cells, maps and logs, from inside a turn. */
class StateTest {
  public record Note(String text, int stars) {}

  public static final class Store extends DurableObject {
    static Consumer<Store> script;
    static long keep;

    final Cell<String> title = cell("title", name());
    final Cell<List<Note>> notes = cell("notes", new TypeOf<>() {}, List.of());
    final DurableMap<Integer> map = map("m", Integer.class);
    final DurableMap<Integer> neighbour = map("m\0", Integer.class);
    final DurableLog<Integer> endless = log("l", Integer.class);
    final DurableLog<Integer> bounded = log("b", Integer.class, keep);

    public void play() {
      script.accept(this);
    }

    void delete() {
      deleteObject();
    }
  }

  private final ObjectType type = TestObject.typeOf(Store.class);
  private final MemoryState state = new MemoryState();

  /** Each turn has a new instance, so only the state carries over. */
  private void turn(long keep, Consumer<Store> script) {
    var failures = new ArrayList<AssertionError>();
    Store.keep = keep;
    Store.script =
        store -> {
          try {
            script.accept(store);
          } catch (AssertionError e) {
            failures.add(e);
          }
        };
    assertThat(type.newInstance("room/lobby").run("play", TestObject.body(""), state))
        .isInstanceOf(Outcome.Returned.class);
    assertThat(failures).isEmpty();
  }

  private void turn(Consumer<Store> script) {
    turn(3, script);
  }

  @Test
  void cellNeverSet_givesItsInitialValueAndStoresNothing() {
    turn(s -> assertThat(s.title.get()).isEqualTo("lobby"));
    assertThat(state.entries).isEmpty();
  }

  @Test
  void cellSetToNull_staysNull() {
    turn(s -> s.title.set(null));
    turn(s -> assertThat(s.title.get()).isNull());
  }

  @Test
  void valueChangedAfterReadingOrWriting_changesNothing() {
    turn(
        s -> {
          s.notes.get().add(new Note("lost", 0));
          List<Note> notes = s.notes.get();
          notes.add(new Note("kept", 1));
          s.notes.set(notes);
          notes.clear();
          assertThat(s.notes.get()).containsExactly(new Note("kept", 1));
        });
  }

  @Test
  void oddKeys_stayApartInUtf8Order() {
    List<String> keys =
        List.of("", "\0", "\0\0", "?", "a", "é", "\ud800", "\ud800a😀", "\udc00", "\uffff", "😀");
    turn(s -> keys.reversed().forEach(key -> s.map.put(key, keys.indexOf(key))));
    turn(s -> s.neighbour.put("", -1));
    turn(
        s -> {
          assertThat(s.map.all().keySet()).containsExactlyElementsOf(keys);
          keys.forEach(key -> assertThat(s.map.get(key)).isEqualTo(keys.indexOf(key)));
          assertThat(s.map.after("").first(1).keySet()).containsExactly("\0");
          assertThat(s.neighbour.all().values()).containsExactly(-1);
        });
  }

  @Test
  void narrowedRange_givesJustItsEntriesInAscendingOrder() {
    turn(s -> List.of("a", "b", "b1", "b2", "b😀", "c").forEach(key -> s.map.put(key, 0)));
    turn(
        s -> {
          assertThat(s.map.withPrefix("b").all().keySet()).containsExactly("b", "b1", "b2", "b😀");
          assertThat(s.map.from("b").before("b2").all().keySet()).containsExactly("b", "b1");
          assertThat(s.map.withPrefix("b").from("a").after("b").first(2).keySet())
              .containsExactly("b1", "b2");
          assertThat(s.map.before("c").last(2).keySet()).containsExactly("b2", "b😀");
          assertThat(s.map.from("c").before("a").all()).isEmpty();
          assertThat(s.map.last(0)).isEmpty();
        });
  }

  @Test
  void mapsSize_isCountedOnceAndThenKept() {
    turn(s -> List.of("a", "b", "c").forEach(key -> s.map.put(key, 1)));
    turn(s -> assertThat(s.map.size()).isEqualTo(3));
    turn(s -> List.of("c", "d").forEach(key -> s.map.put(key, 2)));
    turn(s -> List.of("a", "a", "z").forEach(s.map::remove));
    state.entries.tailMap(StateKeys.LAZY).clear();

    turn(s -> assertThat(s.map.size()).as("kept, since the entries are hidden").isEqualTo(3));
  }

  @Test
  void sizeOfAMapInAnObjectThatDoesNotExist_storesNothing() {
    turn(s -> assertThat(s.map.size()).isZero());
    assertThat(state.entries).isEmpty();

    turn(s -> s.map.put("a", 1));
    turn(
        s -> {
          s.delete();
          assertThat(s.map.size()).isZero();
        });
    assertThat(state.entries).isEmpty();
  }

  @Test
  void mapIsCountedAndClearedInAnObjectThatDoesNotExist_storesNothing() {
    turn(
        s -> {
          assertThat(s.map.size()).isZero();
          s.delete();
          s.map.clear();
        });
    assertThat(state.entries).isEmpty();

    turn(s -> s.map.put("a", 1));
    turn(
        s -> {
          s.delete();
          assertThat(s.map.size()).isZero();
          s.map.clear();
          s.neighbour.clear();
        });
    assertThat(state.entries).isEmpty();
  }

  @Test
  void mapIsCountedClearedAndFilledInANewObject_itKeepsCount() {
    turn(
        s -> {
          assertThat(s.map.size()).isZero();
          s.map.clear();
          s.map.put("a", 1);
        });
    state.entries.tailMap(StateKeys.LAZY).clear();

    turn(s -> assertThat(s.map.size()).isOne());
  }

  @Test
  void sizeOfAnEmptyMap_isKeptOnceTheObjectExists() {
    turn(s -> s.map.put("a", (int) s.map.size()));
    turn(s -> assertThat(s.neighbour.size()).isZero());
    turn(s -> s.neighbour.put("a", 1));
    state.entries.tailMap(StateKeys.LAZY).clear();

    turn(s -> assertThat(List.of(s.map.size(), s.neighbour.size())).containsOnly(1L));
  }

  @Test
  void underRandomStepsAndDeletions_everySizeMatchesAModel_andCountingCreatesNoObject() {
    var random = new Random(1);
    Set<String> model = new HashSet<>();
    for (int round = 0; round < 3000; round++) {
      int steps = random.nextInt(6);
      turn(
          s -> {
            for (int i = 0; i < steps; i++) {
              takeARandomStep(s, model, random);
            }
          });
      if (state.entries.isEmpty()) {
        turn(s -> assertThat(s.map.size()).isZero());
        assertThat(state.entries).isEmpty();
        assertThat(model).isEmpty();
      }
    }
  }

  private static void takeARandomStep(Store store, Set<String> model, Random random) {
    String key = "k" + random.nextInt(6);
    switch (random.nextInt(12)) {
      case 0 -> {
        store.delete();
        model.clear();
      }
      case 1 -> {
        store.map.clear();
        model.clear();
      }
      case 2, 3 -> {
        store.map.remove(key);
        model.remove(key);
      }
      case 4, 5, 6 -> assertThat(store.map.size()).isEqualTo(model.size());
      default -> {
        store.map.put(key, 1);
        model.add(key);
      }
    }
  }

  @Test
  void clearedMap_isEmpty_andItsNeighbourIsNot() {
    turn(s -> List.of("", "a", "😀").forEach(key -> s.map.put(key, 1)));
    turn(s -> s.neighbour.put("", (int) s.map.size()));
    turn(s -> s.map.clear());
    turn(
        s -> {
          assertThat(s.map.all()).isEmpty();
          assertThat(s.map.size()).isZero();
          assertThat(s.neighbour.get("")).isEqualTo(3);
        });
  }

  @Test
  void removedKey_isGone() {
    turn(s -> List.of("a", "b").forEach(key -> s.map.put(key, 1)));
    turn(s -> s.map.remove("a"));
    turn(
        s -> {
          assertThat(s.map.get("a")).isNull();
          assertThat(s.map.containsKey("a")).isFalse();
          assertThat(s.map.containsKey("b")).isTrue();
        });
  }

  @Test
  void logPastOneByteOfIndex_keepsItsOrder() {
    turn(s -> append(s.endless, 300));
    turn(
        s -> {
          assertThat(s.endless.size()).isEqualTo(300);
          assertThat(s.endless.range(254, 258)).containsExactly(254, 255, 256, 257);
          assertThat(s.endless.range(-5, 2)).containsExactly(0, 1);
          assertThat(s.endless.last(2)).containsExactly(298, 299);
          assertThat(s.endless.get(300)).isNull();
        });
  }

  @Test
  void boundedLog_dropsItsOldestButKeepsIndexes() {
    turn(s -> append(s.bounded, 5));
    turn(
        s -> {
          assertThat(s.bounded.last(10)).containsExactly(2, 3, 4);
          assertThat(s.bounded.get(1)).isNull();
          assertThat(s.bounded.get(2)).isEqualTo(2);
        });
    assertThat(state.entries.tailMap(StateKeys.LAZY)).hasSize(3);
  }

  @Test
  void logWhoseBoundChanges_showsOnlyWhatItHasAndCatchesUp() {
    turn(100, s -> append(s.bounded, 100));
    turn(2, s -> assertThat(s.bounded.last(10)).containsExactly(98, 99));
    turn(2, s -> append(s.bounded, 10));
    assertThat(state.entries.tailMap(StateKeys.LAZY)).hasSize(2);
    turn(100, s -> assertThat(s.bounded.last(10)).containsExactly(108, 109));
    turn(100, s -> assertThat(s.bounded.get(107)).isNull());
  }

  @Test
  void storedKeys_keepTheirFormat() {
    turn(
        s -> {
          append(s.endless, 2);
          s.map.put("k", 1);
          s.title.set("t");
        });
    assertThat(
            state.entries.keySet().stream()
                .map(ByteString::toByteArray)
                .map(HexFormat.of()::formatHex))
        .containsExactly(
            "017469746c65", "026c", "036d", "106d", "40016d6b", "80016c00", "80016c0101");
  }

  private static void append(DurableLog<Integer> log, int count) {
    for (int i = 0; i < count; i++) {
      long next = log.size();
      assertThat(log.append((int) next)).isEqualTo(next);
    }
  }
}
