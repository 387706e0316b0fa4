package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.TypeOf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions of one type that take turns with the same state, as in an upgrade or a rollback. */
class ShapeChangeTest {
  record Euros(double amount) {}

  record Cents(long amount) {}

  record Money(long amount, String currency) {}

  public static final class First extends DurableObject {
    private final DurableMap<Euros> prices = map("prices", Euros.class);

    public void put(String id) {
      prices.put(id, new Euros(9.99));
    }

    public Euros get(String id) {
      return prices.get(id);
    }
  }

  public static final class Careless extends DurableObject {
    private final DurableMap<Cents> prices = map("prices", Cents.class);

    public void resetIfUnreadable(String id) {
      try {
        prices.get(id);
      } catch (RuntimeException _) {
        prices.put(id, new Cents(0));
      }
    }
  }

  public static final class Second extends DurableObject {
    private final DurableMap<Cents> prices =
        map("prices", Cents.class)
            .migrate(1, Euros.class, old -> new Cents(Math.round(old.amount() * 100)));

    public void raise(String id) {
      prices.put(id, new Cents(prices.get(id).amount() + 1));
    }

    public Map<String, Cents> all() {
      return prices.all();
    }
  }

  public static final class Third extends DurableObject {
    private final DurableMap<Money> prices =
        map("prices", Money.class)
            .migrate(1, Euros.class, old -> new Money(Math.round(old.amount() * 100), "EUR"))
            .migrate(2, Cents.class, old -> new Money(old.amount(), "EUR"));

    public Map<String, Money> all() {
      return prices.all();
    }
  }

  public static final class Doubled extends DurableObject {
    private final DurableMap<Cents> prices =
        map("prices", Cents.class).migrate(1, Cents.class, old -> new Cents(old.amount() * 2));

    public void put(String id) {
      prices.put(id, new Cents(1));
    }

    public Cents get(String id) {
      return prices.get(id);
    }
  }

  record Wallet(Object content) {}

  public static final class InCents extends DurableObject {
    private final DurableMap<Cents> prices = map("prices", Cents.class);

    public void put(String id) {
      prices.put(id, new Cents(1));
    }

    public void remove(String id) {
      prices.remove(id);
    }

    public void clear() {
      prices.clear();
    }
  }

  public static final class WithCurrency extends DurableObject {
    private final DurableMap<Money> prices = map("prices", Money.class);

    public void put(String id) {
      prices.put(id, new Money(2, "EUR"));
    }

    public Money get(String id) {
      return prices.get(id);
    }
  }

  public static final class Wallets extends DurableObject {
    private final DurableMap<Wallet> wallets = map("wallets", Wallet.class);

    public void putText(String id) {
      wallets.put(id, new Wallet("text"));
    }

    public void putMoney(String id) {
      wallets.put(id, new Wallet(new Money(2, "EUR")));
    }
  }

  public static final class AsCell extends DurableObject {
    private final Cell<Long> value = cell("x", 5L);

    public void write() {
      value.set(1L);
    }

    public long read() {
      return value.get();
    }
  }

  public static final class Rescaled extends DurableObject {
    private final Cell<Long> value = cell("x", 5L).migrate(1, Long.class, old -> old * 100);

    public long rewrite() {
      return value.update(same -> same);
    }
  }

  public static final class AsMap extends DurableObject {
    private final DurableMap<Long> values = map("x", Long.class);

    public void write() {
      values.put("k", 1L);
    }

    public int read() {
      return values.all().size();
    }

    public void empty() {
      values.remove("k");
    }
  }

  public static final class AsLog extends DurableObject {
    private final DurableLog<Long> values = log("x", Long.class);

    public void write() {
      values.append(1L);
    }

    public long read() {
      return values.size();
    }
  }

  record Game(Map<String, List<Player>> teams) {}

  record Player(Random dice) {}

  public static final class Unstorable extends DurableObject {
    final Cell<Game> game = cell("game", Game.class);
  }

  public static final class HiddenUnstorable extends DurableObject {
    final Object games = log("games", new TypeOf<List<Game>>() {});

    public void go() {}
  }

  record Nest<T>(Nest<List<T>> left, Nest<Optional<T>> right) {}

  public static final class Expanding extends DurableObject {
    final DurableLog<Nest<Long>> nests = log("nests", new TypeOf<>() {});
  }

  private MemoryState state = new MemoryState();

  private String run(Class<?> version, String method, String arguments) {
    var object = TestObject.of(version);
    object.state = state;
    Outcome outcome = object.run(method, arguments);
    state = object.state;
    return outcome instanceof Outcome.Returned(var json)
        ? json.toStringUtf8().replace('"', '\'')
        : ((Outcome.Failed) outcome).detail();
  }

  @Test
  void changedShapeWithoutAMigration_failsTheTurnEvenIfItsCodeCarriesOn() {
    run(First.class, "put", "{'id':'a'}");
    assertThat(run(Careless.class, "resetIfUnreadable", "{'id':'a'}"))
        .contains("the map 'prices' needs a migration", "Cents.amount", "Double");
    assertThat(run(First.class, "get", "{'id':'a'}")).isEqualTo("{'amount':9.99}");
  }

  @Test
  void migrations_convertEachValueFromItsOwnVersion() {
    run(First.class, "put", "{'id':'a'}");
    run(First.class, "put", "{'id':'b'}");
    run(Second.class, "raise", "{'id':'b'}");
    assertThat(run(Second.class, "all", "")).isEqualTo("{'a':{'amount':999},'b':{'amount':1000}}");
    assertThat(run(Third.class, "all", ""))
        .isEqualTo("{'a':{'amount':999,'currency':'EUR'},'b':{'amount':1000,'currency':'EUR'}}");
  }

  @Test
  void memberWasRemovedBeforeAMigration_itsValuesAreStillRead_andNotReplaced() {
    run(WithCurrency.class, "put", "{'id':'a'}");

    assertThat(run(Doubled.class, "get", "{'id':'a'}")).isEqualTo("{'amount':4}");
    assertThat(run(Doubled.class, "put", "{'id':'a'}")).contains("needs a migration", "currency");
  }

  @Test
  void migrationThatKeepsTheType_runsOnceAndShutsOutOlderCode() {
    run(AsCell.class, "write", "");
    assertThat(run(Rescaled.class, "rewrite", "")).isEqualTo("100");
    assertThat(run(Rescaled.class, "rewrite", "")).isEqualTo("100");
    assertThat(run(AsCell.class, "read", "")).contains("version 2 is stored");
  }

  @Test
  void olderCodeSetsACellWithoutReadingIt_theNewerValueIsNotDropped() {
    run(Rescaled.class, "rewrite", "");
    assertThat(run(AsCell.class, "write", "")).contains("version 2 is stored");
    assertThat(run(Rescaled.class, "rewrite", "")).isEqualTo("5");
  }

  @Test
  void olderCodePutsIntoAMapWithoutReading_theNewerValueIsNotDropped() {
    run(InCents.class, "put", "{'id':'a'}");
    assertThat(run(WithCurrency.class, "put", "{'id':'a'}")).isEqualTo("null");
    assertThat(run(InCents.class, "put", "{'id':'b'}")).isEqualTo("null");

    assertThat(run(InCents.class, "put", "{'id':'a'}")).contains("needs a migration", "currency");
    assertThat(run(WithCurrency.class, "get", "{'id':'a'}")).contains("EUR");
  }

  @Test
  void putOverJsonOfAnEarlyRelease_readsItFirst() {
    storeJsonWithACurrency();
    assertThat(run(InCents.class, "put", "{'id':'a'}")).contains("needs a migration", "currency");
    assertThat(run(InCents.class, "put", "{'id':'b'}")).isEqualTo("null");
    assertThat(run(InCents.class, "put", "{'id':'a'}")).contains("needs a migration", "currency");
  }

  @Test
  void fingerprintThatD105f5d5RecordedBesideSuchJson_isNotTrusted() {
    storeJsonWithACurrency();
    state.put(ByteString.fromHex("03707269636573"), ByteString.fromHex("00"));
    state.put(ByteString.fromHex("10707269636573"), ByteString.fromHex("82f23a24ceaeec1a"));
    assertThat(run(InCents.class, "put", "{'id':'a'}")).contains("needs a migration", "currency");
  }

  private void storeJsonWithACurrency() {
    state.put(
        ByteString.copyFromUtf8("@\6pricesa"),
        ByteString.copyFromUtf8("{\"amount\":1,\"currency\":\"EUR\"}"));
  }

  @Test
  void olderCodePutsOverAMigratedValue_itIsRefused() {
    run(First.class, "put", "{'id':'a'}");
    run(Second.class, "raise", "{'id':'a'}");
    assertThat(run(First.class, "put", "{'id':'a'}")).contains("version 2 is stored");
  }

  @Test
  void olderCodeRemovesANewerValue_itIsGoneAsAsked() {
    run(WithCurrency.class, "put", "{'id':'a'}");
    run(InCents.class, "remove", "{'id':'a'}");
    assertThat(run(WithCurrency.class, "get", "{'id':'a'}")).isEqualTo("null");
  }

  @Test
  void oneTypeHasWrittenAllOfAMap_aPutReadsNoEntry() {
    run(InCents.class, "put", "{'id':'a'}");
    assertThat(readsAnEntry(InCents.class, "put")).isFalse();
    run(WithCurrency.class, "put", "{'id':'b'}");
    assertThat(readsAnEntry(InCents.class, "put")).isTrue();
    run(InCents.class, "clear", "");
    run(InCents.class, "put", "{'id':'a'}");
    assertThat(readsAnEntry(InCents.class, "put")).isFalse();
  }

  @Test
  void valueHasAClassThatItsTypeDoesNotName_laterPutsReadWhatTheyReplace() {
    run(Wallets.class, "putText", "{'id':'a'}");
    assertThat(readsAnEntry(Wallets.class, "putText")).isFalse();
    run(Wallets.class, "putMoney", "{'id':'a'}");
    assertThat(readsAnEntry(Wallets.class, "putText")).isTrue();
  }

  /** Entries lie from 0x40 up. Only they may have to be fetched from storage. */
  private boolean readsAnEntry(Class<?> version, String method) {
    List<ByteString> read = new ArrayList<>();
    var watched =
        new MemoryState() {
          @Override
          public ByteString get(ByteString key) {
            read.add(key);
            return super.get(key);
          }

          @Override
          MemoryState copy() {
            return this;
          }
        };
    watched.entries.putAll(state.entries);
    state = watched;
    assertThat(run(version, method, "{'id':'a'}")).isEqualTo("null");
    return read.stream().anyMatch(key -> key.byteAt(0) >= 0x40);
  }

  @Test
  void typeThatExpandsForEver_doesNotHoldUpStartUp() {
    assertThat(Application.of(Expanding.class).typeNames()).hasSize(1);
  }

  @Test
  void initialValue_isNotMigrated() {
    assertThat(run(Rescaled.class, "rewrite", "")).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(classes = {AsCell.class, AsMap.class, AsLog.class})
  void fieldOfAnotherKind_isNeitherReadNorWritten(Class<?> writer) {
    run(writer, "write", "");
    for (Class<?> other : List.of(AsCell.class, AsMap.class, AsLog.class)) {
      if (other != writer) {
        assertThat(run(other, "read", "")).contains("'x' is stored as a");
        assertThat(run(other, "write", "")).contains("'x' is stored as a");
      }
    }
    assertThat(run(writer, "read", "")).isEqualTo("1");
  }

  @Test
  void mapThatWasEmptied_givesUpItsName() {
    run(AsMap.class, "write", "");
    run(AsMap.class, "empty", "");
    assertThat(run(AsCell.class, "read", "")).isEqualTo("5");
  }

  @Test
  void typeThatCanNeverBeStored_isRefusedAtStartUp() {
    assertThatThrownBy(() -> Application.of(Unstorable.class))
        .isInstanceOf(ApplicationException.class)
        .hasMessageContaining("Unstorable.game cannot be stored: Game.teams > Player.dice: Random");
  }

  @Test
  void suchATypeThatNoJavaFieldShows_isRefusedWhenItIsDeclared() {
    assertThat(run(HiddenUnstorable.class, "go", ""))
        .contains("'games' cannot be stored", "Player.dice");
  }
}
