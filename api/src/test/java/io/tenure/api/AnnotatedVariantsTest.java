package io.tenure.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.util.StdConverter;

/** A value whose class has {@code @JsonTypeInfo} has its name once, wherever it appears. */
class AnnotatedVariantsTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind", defaultImpl = Deposit.class)
  sealed interface Change {}

  record Deposit(int cents) implements Change {}

  record Withdrawal(int cents) implements Change {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Remark {}

  record Note(@JsonValue String text) implements Remark {}

  enum Closing implements Remark {
    NOW
  }

  @JsonSerialize(using = FeeWriter.class)
  record Fee(int cents) implements Change {}

  static final class FeeWriter extends ValueSerializer<Fee> {
    @Override
    public void serialize(Fee fee, JsonGenerator out, SerializationContext context) {
      out.writePOJO(Map.of("cents", fee.cents));
    }

    @Override
    public void serializeWithType(
        Fee fee, JsonGenerator out, SerializationContext context, TypeSerializer names) {
      out.writeStartObject().writeStringProperty("kind", "Fee");
      out.writeNumberProperty("cents", fee.cents).writeEndObject();
    }
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.SIMPLE_NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "kind",
      visible = true)
  sealed interface Existing {}

  record OwnMember(String kind) implements Existing {}

  enum NoMember implements Existing {
    ONE
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  record InObject(int n) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  record InArray(int n) {}

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.SIMPLE_NAME,
      include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
      property = "kind")
  record External(int n) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  @JsonSubTypes(@JsonSubTypes.Type(value = Deduced.class, name = "unused"))
  interface Nameless {}

  record Deduced(int n) implements Nameless {}

  record Box<T>(T value) {}

  record Flat<T>(@JsonUnwrapped T value) {}

  static Stream<Arguments> styles() {
    return Stream.of(
        Arguments.of(new Withdrawal(5), Change.class, "{'kind':'Withdrawal','cents':5}"),
        Arguments.of(new Note("a"), Remark.class, "['Note','a']"),
        Arguments.of(Closing.NOW, Remark.class, "['Closing','NOW']"),
        Arguments.of(new Fee(5), Change.class, "{'kind':'Fee','cents':5}"),
        Arguments.of(new OwnMember("OwnMember"), Existing.class, "{'kind':'OwnMember'}"),
        Arguments.of(NoMember.ONE, Existing.class, "['NoMember','ONE']"),
        Arguments.of(new InObject(1), InObject.class, "{'InObject':{'n':1}}"),
        Arguments.of(new InArray(1), InArray.class, "['InArray',{'n':1}]"),
        Arguments.of(new External(1), External.class, "{'kind':'External','n':1}"),
        Arguments.of(new Deduced(1), Nameless.class, "{'n':1}"));
  }

  @ParameterizedTest
  @MethodSource("styles")
  void declaredTypeSaysNothing_theValueIsWrittenAsItIsByItself(
      Object value, Class<?> parent, String json) {
    assertThat(textOf(value)).isEqualTo(json);
    assertThat(Json.of(value).as(parent)).isEqualTo(value);

    assertThat(textOf(Optional.of(value))).isEqualTo(json);
    for (Object list : List.of(List.of(value), new Object[] {value}, Stream.of(value))) {
      assertThat(textOf(list)).isEqualTo("[" + json + "]");
    }
    for (Object holder : List.of(Map.of("value", value), new Box<>(value))) {
      assertThat(textOf(holder)).isEqualTo("{'value':" + json + "}");
    }
    assertThat(textOf(new Box<>(List.of(value)))).isEqualTo("{'value':[" + json + "]}");
  }

  @Test
  void declaredTypeHasTheAnnotation_theNameIsWrittenOnce() {
    record Declared(Change one, Withdrawal exact, List<Change> many, Optional<Change> maybe) {}
    var value = new Withdrawal(5);

    assertThat(textOf(new Declared(value, value, List.of(value), Optional.of(value))))
        .isEqualTo(
            "{'one':X,'exact':X,'many':[X],'maybe':X}"
                .replace("X", "{'kind':'Withdrawal','cents':5}"));
  }

  @Test
  void memberHasAStyleOfItsOwn_thatOneCounts() {
    record Styled(
        @JsonTypeInfo(use = JsonTypeInfo.Id.NONE) Change off,
        @JsonTypeInfo(use = JsonTypeInfo.Id.NONE) List<Object> allOff,
        @JsonTypeInfo(
                use = JsonTypeInfo.Id.SIMPLE_NAME,
                include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
                property = "is")
            Change beside) {}
    var value = new Withdrawal(5);

    assertThat(textOf(new Styled(value, List.of(value), value)))
        .isEqualTo(
            "{'off':X,'allOff':[X],'beside':X,'is':'Withdrawal'}".replace("X", "{'cents':5}"));
  }

  static final class ToDeposit extends StdConverter<Integer, Deposit> {
    @Override
    public Deposit convert(Integer cents) {
      return new Deposit(cents);
    }
  }

  static final class FromDeposit extends StdConverter<Deposit, Integer> {
    @Override
    public Integer convert(Deposit deposit) {
      return deposit.cents;
    }
  }

  @Test
  void memberIsConvertedToAVariant_itHasNoNameAndIsReadAgain() {
    record Converted(
        @JsonSerialize(converter = ToDeposit.class) @JsonDeserialize(converter = FromDeposit.class)
            Integer paid) {}

    assertThat(textOf(new Converted(5))).isEqualTo("{'paid':{'cents':5}}");
    assertThat(Json.of(new Converted(5)).as(Converted.class)).isEqualTo(new Converted(5));
  }

  @Test
  void unwrappedValue_isRefusedUnlessItsMembersTellItsClass() {
    assertThatThrownBy(() -> Json.of(new Flat<>(new Withdrawal(5))))
        .hasMessageContaining("Unwrapped property requires use of type information");
    assertThat(textOf(new Flat<>(new OwnMember("OwnMember")))).isEqualTo("{'kind':'OwnMember'}");
    assertThat(textOf(new Flat<>(new Deduced(1)))).isEqualTo("{'n':1}");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Cat.class)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Cat.class, name = "cat"),
    @JsonSubTypes.Type(value = Dog.class, name = "dog")
  })
  interface Animal {}

  static final class Cat implements Animal {}

  @JsonSubTypes(@JsonSubTypes.Type(value = Puppy.class, name = "puppy"))
  static class Dog implements Animal {}

  static final class Puppy extends Dog {}

  @Test
  void variantListsVariantsOfItsOwn_itIsNotTakenForTheDefault() {
    record Pet(Animal value) {}

    for (Animal animal : List.of(new Cat(), new Dog(), new Puppy())) {
      assertThat(Json.of(animal).as(Animal.class)).hasSameClassAs(animal);
      assertThat(Json.of(new Box<>(animal)).as(Pet.class).value).hasSameClassAs(animal);
      assertThat(Json.of(new Pet(animal)).as(Pet.class).value).hasSameClassAs(animal);
    }
    assertThat(textOf(new Pet(new Dog()))).isEqualTo("{'value':{'@type':'dog'}}");
  }

  @JsonSerialize(using = TotalWriter.class)
  record Total(int cents) {}

  static final class TotalWriter extends ValueSerializer<Total> {
    @Override
    public void serialize(Total total, JsonGenerator out, SerializationContext context) {
      out.writePOJO(Map.of("cents", total.cents, "shown", total.cents + " cents"));
    }
  }

  record Loose(@JsonDeserialize(as = Change.class) Object value) {}

  /** The member "shown" is let through only because writing the value gives this JSON again. */
  @Test
  void jsonThatWasSavedWithoutTheName_isStillRead() {
    record Receipt(Total total, Loose change) {}
    String saved = "{'total':{'cents':5,'shown':'5 cents'},'change':{'value':{'cents':5}}}";
    var receipt = new Receipt(new Total(5), new Loose(new Deposit(5)));

    assertThat(Json.of(receipt).as(Receipt.class)).isEqualTo(receipt);
    assertThat(Json.parse(saved.replace('\'', '"')).as(Receipt.class)).isEqualTo(receipt);
  }

  private static String textOf(Object value) {
    return Json.of(value).toString().replace('"', '\'');
  }
}
