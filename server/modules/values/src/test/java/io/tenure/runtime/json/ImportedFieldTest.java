package io.tenure.runtime.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.protobuf.ByteString;
import io.tenure.runtime.shapes.Place.Kind;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.shapes.Shape.IfAbsent;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.ValueCodec;
import io.tenure.runtime.values.ValueJson;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportedFieldTest {
  record Euros(String owner, long euros) {}

  record Cents(String owner, long cents) {}

  private static final ImportedField ANY = script(List.of(new Shape.Any()));

  private static ImportedField script(List<Shape> shapes) {
    return new ImportedField(Language.TYPESCRIPT, Kind.MAP, List.of(Map.of(1, shapes)));
  }

  private static ImportedField union(String scalars) {
    String[] names = scalars.split(" ");
    List<Shape> table = new ArrayList<>();
    table.add(new Shape.Union(IntStream.rangeClosed(1, names.length).boxed().toList()));
    List.of(names).forEach(it -> table.add(new Shape.Scalar(it)));
    return script(table);
  }

  private static ValueCodec codecOf(Class<?> type) {
    return new ValueCodec(new DeclaredTypes(type.getClassLoader()), type);
  }

  record User(String owner, @JsonIgnore String hash, @JsonIgnore int logins) {}

  static final class Login {
    String owner;
    @JsonIgnore String hash = "unset";
  }

  /** Its {@code nick} is optional. */
  private static final ImportedField CONTACT =
      script(
          List.of(
              new Shape.Struct(
                  Map.of(
                      "owner",
                      new Shape.Member(1, IfAbsent.UNKNOWN),
                      "nick",
                      new Shape.Member(1, IfAbsent.IMPLIED)),
                  OptionalInt.empty()),
              new Shape.Scalar("string")));

  private static final ImportedField FILES =
      script(List.of(new Shape.Container("array", List.of(1)), new Shape.Scalar("bytes")));

  /** Shows what is stored as an export does, and imports that with another owner. */
  private static String edit(ImportedField field, String stored) {
    ShownValue shown =
        ShownValue.of(ByteString.copyFromUtf8(stored), () -> Optional.of(Language.TYPESCRIPT))
            .orElseThrow();
    return field
        .of(shown.json().replace("ann", "bob"), 1, Notes.parse(shown.notes().toJson()))
        .toStringUtf8();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"$":"Object","v":[["owner","ann"]],"notes":["-nick"]}
          {"$":"Object","v":[["owner","ann"],["locale","de"]],"notes":["-nick","+locale"]}
          {"owner":"ann"}
          """)
  void oneMemberIsEdited_theValueKeepsJustItsWritersNotes(String stored) {
    assertThat(edit(CONTACT, stored)).isEqualTo(stored.replace("ann", "bob"));
  }

  @Test
  void aMemberMayHaveBeenRenamed_theValueIsRefusedAsItsReaderWould() {
    assertThatThrownBy(() -> CONTACT.of("{\"owner\":\"ann\",\"nik\":\"a\"}"))
        .hasMessageContaining("has 'nik' and lacks 'nick'");
  }

  @Test
  void aMapHasANumberForAKey_itIsRefusedIfThatMayBeTextToo() {
    String stored = "{\"$\":\"Map\",\"v\":[[7,\"ann\"]]}";
    String named = stored.replace("7", "\"7\"");
    ImportedField either = mapWithKeys(new Shape.Union(List.of(2, 3)));

    assertThatThrownBy(() -> edit(either, stored)).hasMessageContaining("key at value");
    assertThat(edit(either, named)).isEqualTo(named.replace("ann", "bob"));
    assertThat(edit(mapWithKeys(new Shape.Scalar("number")), stored))
        .isEqualTo(stored.replace("ann", "bob"));
  }

  private static ImportedField mapWithKeys(Shape keys) {
    return script(
        List.of(
            new Shape.Container("Map", List.of(1, 2)),
            keys,
            new Shape.Scalar("string"),
            new Shape.Scalar("number")));
  }

  @Test
  void aValueWithBytesIsEdited_theyKeepTheirClass_orItIsRefused() {
    String buffer = "{\"$\":\"Buffer\",\"v\":\"aGk=\"}";
    String array = buffer.replace("Buffer", "Uint8Array");
    for (String stored : List.of("[" + buffer + "]", "[" + array + "]")) {
      assertThat(edit(FILES, stored)).isEqualTo(stored);
    }
    assertThatThrownBy(() -> edit(FILES, "[" + buffer + "," + array + "]"))
        .hasMessageContaining("may be a Buffer or a Uint8Array");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"$":"Date","v":0}          | Date
          {"$":"Set","v":[1]}         | Set
          {"$":"Map","v":[["a",1]]}   | Map
          {"$":"bigint","v":"5"}      | bigint
          {"$":"number","v":"NaN"}    | number
          {"$":"Buffer","v":"aGk="}   | bytes
          [{"$":"undefined","v":"undefined"}] | undefined
          {"$":"Date","v":{"$":"number","v":"NaN"}} | invalid Date
          {"$":"Dictionary","v":[]}   | object without a prototype
          {"a":{"$":"undefined","v":"undefined"}} | undefined entry
          """)
  void aPartOfNoDeclaredTypeIsBesideAnEdit_itIsRefused(String part, String kind) {
    assertThatThrownBy(() -> edit(ANY, "{\"owner\":\"ann\",\"meta\":%s}".formatted(part)))
        .hasMessageContaining("\"%s at meta\"".formatted(kind));
  }

  @Test
  void aDateIsDeclaredAndTextLikeItIsNot_bothStayWhatTheyWere() {
    var made = Map.of("made", new Shape.Member(1, IfAbsent.UNKNOWN));
    var field =
        script(List.of(new Shape.Struct(made, OptionalInt.empty()), new Shape.Scalar("Date")));
    String stored =
        "{\"made\":{\"$\":\"Date\",\"v\":0},\"meta\":[\"ann\",\"1970-01-01T00:00:00Z\"]}";
    assertThat(edit(field, stored)).isEqualTo(stored.replace("ann", "bob"));
  }

  @Test
  void aUnionTakesTextOrBytes_editedTextStaysText_andBytesAreRefused() {
    assertThat(edit(union("string bytes"), "\"anne\"")).isEqualTo("\"bobe\"");
    assertThatThrownBy(() -> edit(union("string bytes"), "{\"$\":\"Buffer\",\"v\":\"aGk=\"}"))
        .hasMessageContaining("more than one");
  }

  @Test
  void aNumberCombinesAnEnumsFlags_itIsTakenOnlyWithItsNote() {
    var rights = Map.of("rights", new Shape.Member(1, IfAbsent.UNKNOWN));
    ImportedField field =
        script(
            List.of(
                new Shape.Struct(rights, OptionalInt.empty()),
                new Shape.Union(List.of(2, 3)),
                new Shape.Constant("number", "1", "Read", null),
                new Shape.Constant("number", "2", "Write", null)));
    String stored = "{\"$\":\"Object\",\"v\":[[\"by\",\"ann\"],[\"rights\",3]],\"notes\":[\"#3\"]}";

    assertThat(edit(field, stored)).isEqualTo(stored.replace("ann", "bob"));
    assertThatThrownBy(() -> edit(field, stored.replace("#3", "#7")))
        .hasMessageContaining("none of");
  }

  @JsonIgnoreProperties("hash")
  record Account(
      String owner,
      String hash,
      @JsonProperty(access = JsonProperty.Access.READ_ONLY) long balance) {}

  @Test
  void annotationsKeepStoredMembersFromBeingRead_theyKeepTheirValues() {
    ByteString json =
        ByteString.copyFromUtf8("{\"owner\":\"ann\",\"hash\":\"secret\",\"balance\":7}");
    assertThat(codecOf(Account.class).decode(json)).isEqualTo(new Account("ann", "secret", 7));
  }

  record Secret(@JsonIgnore String hash, @JsonIgnore BitSet rights) {}

  @Test
  void aValueWithoutNotesHasAnIgnoredMemberThatJacksonCannotRead_othersStay_expectedToFail() {
    ByteString json = ByteString.copyFromUtf8("{\"hash\":\"secret\",\"rights\":\"BQ==\"}");
    assertThat(((Secret) codecOf(Secret.class).decode(json)).hash()).isNull();
  }

  @Test
  void anotherObjectSendsAMemberThatJsonIgnores_itIsNotFilled() {
    ByteString json = ByteString.copyFromUtf8("{\"owner\":\"ann\",\"hash\":\"forged\"}");
    assertThat(((Login) SentValues.read(json, Login.class)).hash).isEqualTo("unset");
  }

  @Test
  void aJavaValueHasMembersThatJsonIgnores_theyKeepTheirValues_andMayBeAbsent() {
    ValueCodec users = codecOf(User.class);
    String shown = ValueJson.of(users.encode(new User("ann", "secret", 2), 1)).orElseThrow();
    ByteString bare = ByteString.copyFromUtf8("{\"owner\":\"ann\"}");
    ByteString login = ByteString.copyFromUtf8("{\"owner\":\"ann\",\"hash\":\"secret\"}");

    assertThat(users.decode(ByteString.copyFromUtf8(shown.replace("ann", "bob"))))
        .isEqualTo(new User("bob", "secret", 2));
    assertThat(((Login) codecOf(Login.class).decode(login)).hash).isEqualTo("secret");
    assertThat(((Login) codecOf(Login.class).decode(bare)).hash).isEqualTo("unset");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Date string    | "1970-01-01T00:00:01Z"      | "1970-01-01T00:00:01Z"
          Date null      | "1970-01-01T01:00:01+01:00" | {"$":"Date","v":1000}
          bigint number  | 5                           | 5
          bigint number  | 9007199254740993            | {"$":"bigint","v":"9007199254740993"}
          undefined null | null                        | {"$":"null"}
          """)
  void jsonFitsAUnion_itIsConvertedOnlyIfItMustBe(String scalars, String json, String stored) {
    assertThat(union(scalars).of(json).toStringUtf8()).isEqualTo(stored);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          number bytes | "Infinity"
          number       | 9007199254740993
          bigint       | 1.5
          Date         | "1970-01-01T00:00:00.0001Z"
          Date         | "1970-01-01T00:00:00"
          """)
  void jsonWouldBeChangedOrCouldBeEitherOfTwoTypes_itIsRefused(String scalars, String json) {
    assertThatThrownBy(() -> union(scalars).of(json)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void jsonLooksLikeAMark_itIsOneOnlyInAnExportWithoutVersions_andPlainOnlyWithAVersion() {
    String date = "[{\"$\":\"Date\",\"v\":5}]";
    assertThat(ANY.ofStoredText(date).toStringUtf8()).isEqualTo(date);
    assertThat(ShownValue.of(ANY.of(date, 1), () -> Optional.of(Language.TYPESCRIPT)))
        .contains(new ShownValue(date, OptionalInt.of(1), Notes.NONE, false));
    assertThatThrownBy(() -> ANY.of(date)).hasMessageContaining("'version'");
  }

  @Test
  void aRecursiveUnionHasTwoOptionsAtEachLevel_aDeepValueIsPlacedAtOnce() {
    var array = new Shape.Container("array", List.of(0));
    var set = new Shape.Container("Set", List.of(0));
    String deep = "[".repeat(400) + "]".repeat(400);
    assertThat(script(List.of(new Shape.Union(List.of(1, 2)), set, array)).of(deep).toStringUtf8())
        .isEqualTo(deep);
  }

  @Test
  void aMapsKeysWouldBeShownAlike_itIsNotShown() {
    var stored = ByteString.copyFromUtf8("{\"$\":\"Map\",\"v\":[[1,true],[\"1\",false]]}");
    assertThat(ShownValue.of(stored, () -> Optional.of(Language.TYPESCRIPT))).isEmpty();
  }

  @Test
  void aJavaValueKeepsItsVersion_andOneWithoutIsTakenOnlyIfNoLaterVersionLooksSo() {
    var shapes = Map.of(1, codecOf(Euros.class).shapes(), 2, codecOf(Cents.class).shapes());
    var field = new ImportedField(Language.JAVA, Kind.CELL, List.of(shapes));
    String cents = "{\"owner\":\"ann\",\"cents\":500}";

    ByteString stored = field.of(cents, 2);
    assertThat(ValueCodec.versionOf(stored)).isEqualTo(2);
    assertThat(codecOf(Cents.class).decode(stored)).isEqualTo(new Cents("ann", 500));
    assertThatThrownBy(() -> field.requireAgreement(stored, Optional.of(cents), OptionalInt.of(1)))
        .hasMessageContaining("'version'");
    assertThatThrownBy(() -> field.of(cents, 3)).hasMessageContaining("[1, 2]");
    assertThatThrownBy(() -> field.ofStoredText(cents)).hasMessageContaining("version 1 or 2");
    assertThat(ValueCodec.versionOf(field.ofStoredText(cents.replace("cents", "euros")))).isOne();
  }
}
