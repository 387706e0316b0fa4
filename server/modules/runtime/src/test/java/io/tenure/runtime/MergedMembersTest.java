package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonMerge;
import io.tenure.api.DurableObject;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.deser.ContextualKeyDeserializer;

/** A member that has {@code @JsonMerge} is held to the same rules as any other. */
class MergedMembersTest {
  enum Size {
    @JsonAlias("s")
    SMALL
  }

  /** It can read no key until Jackson has told it of its member. */
  public static final class Chosen extends KeyDeserializer implements ContextualKeyDeserializer {
    @Override
    public KeyDeserializer createContextual(DeserializationContext context, BeanProperty member) {
      return member.getName().equals("custom") ? new ByLength() : this;
    }

    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      throw new IllegalStateException();
    }
  }

  static final class ByLength extends KeyDeserializer {
    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      return text.length();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  static final class Order {
    @JsonMerge Map<Integer, String> numbered = new TreeMap<>();
    @JsonMerge Map<BigDecimal, String> priced = new TreeMap<>();
    @JsonMerge Map<Byte, String> narrow = new TreeMap<>();
    @JsonMerge EnumMap<Size, String> sized = new EnumMap<>(Size.class);

    @JsonMerge
    @JsonDeserialize(keyUsing = Chosen.class)
    Map<Integer, String> custom = new TreeMap<>();
  }

  static final class Defaults {
    @JsonMerge Map<String, Instant> times = new HashMap<>(Map.of("due", Instant.EPOCH));
    @JsonMerge Map<String, URI> links = new HashMap<>(Map.of("home", URI.create("a")));

    @JsonMerge
    Map<Integer, Map<Integer, String>> nested =
        new TreeMap<>(Map.of(1, new TreeMap<>(Map.of(1, "a", 2, "b"))));
  }

  public static final class Echo extends DurableObject {
    public Order order(Order v) {
      return v;
    }

    public String defaults(Defaults v) {
      return v.times + " " + v.links + " " + v.nested;
    }
  }

  private final TestObject echo = TestObject.of(Echo.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'numbered':{'7':'a','07':'b'}",
        "'priced':{'1.0':'a','1.00':'b'}",
        "'narrow':{'200':'a'}",
        "'sized':{'s':'a','SMALL':'b'}",
        "'custom':{'x':'a','y':'b'}"
      })
  void aKeyWouldChangeOrBeLost_itIsRefused(String member) {
    assertThat(echo.run("order", "{'v':{" + member + "}}"))
        .isInstanceOf(Outcome.BadArguments.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'times':{'due':'2016-12-31T23:59:60Z'}",
        "'links':{'home':' b'}",
        "'nested':{'1':{'2':'c','02':'d'}}"
      })
  void whatReplacesADefaultWouldChange_itIsRefused(String member) {
    assertThat(echo.run("defaults", "{'v':{" + member + "}}"))
        .isInstanceOf(Outcome.BadArguments.class);
  }

  @Test
  void keysDiffer_theyAreAllKept() {
    String members = "'numbered':{'7':'a','8':'b'},'sized':{'SMALL':'a'},'custom':";

    assertThat(echo.call("order", "{'v':{" + members + "{'x':'a','yy':'b'}}}"))
        .isEqualTo("{" + members + "{'1':'a','2':'b'}}");
  }

  @Test
  void entriesReplaceSomeDefaults_theOthersStay() {
    String members = "'times':{'due':1},'links':{'home':'b'},'nested':{'1':{'2':'c'},'3':{}}";

    assertThat(echo.call("defaults", "{'v':{" + members + "}}"))
        .isEqualTo("'{due=1970-01-01T00:00:01Z} {home=b} {1={1=a, 2=c}, 3={}}'");
  }
}
