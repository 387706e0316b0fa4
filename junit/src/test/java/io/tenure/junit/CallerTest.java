package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Caller;
import io.tenure.api.DurableObject;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CallerTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Greeter extends DurableObject {
    public String greet() {
      return caller()
          .map(who -> who.subject() + " at level " + who.claim("level", Long.class).orElse(0L))
          .orElse("nobody");
    }
  }

  public static final class RemembersItsFirstCaller extends DurableObject {
    private final String first = caller().map(Caller::subject).orElse("");

    public String first() {
      return first;
    }
  }

  @Test
  void aTestNamesACaller_theObjectSeesItFromThenOn() {
    TestObject<Greeter> greeter = tenure.object(Greeter.class, "x");
    assertThat(greeter.call(Greeter::greet)).isEqualTo("nobody");

    tenure.callAs("ann", Map.of("level", 3));

    assertThat(greeter.call(Greeter::greet)).isEqualTo("ann at level 3");
  }

  @Test
  void aCallOnASocket_runsAsTheCallerWhoOpenedIt() {
    TestObject<Greeter> greeter = tenure.object(Greeter.class, "x");
    String nobodys = greeter.connect();
    tenure.callAs("ann", Map.of());
    String anns = greeter.connect();
    tenure.callAs("bob", Map.of());
    Supplier<String> greet = () -> greeter.call(Greeter::greet);

    assertThat(greeter.callOn(anns, greet)).isEqualTo("ann at level 0");
    assertThat(greeter.callOn(nobodys, greet)).isEqualTo("nobody");
    assertThat(greet.get()).isEqualTo("bob at level 0");
  }

  @Test
  void aConstructorAsksForTheCaller_failsAndSaysWhy() {
    assertThatThrownBy(
            () ->
                tenure
                    .object(RemembersItsFirstCaller.class, "x")
                    .call(RemembersItsFirstCaller::first))
        .hasMessageContaining("constructor may not ask for the caller");
  }
}
