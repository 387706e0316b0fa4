package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.script.Projects;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What TypeScript does with values that it has stored under another declared type. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StoredScriptValuesTest {
  private final Application application;

  StoredScriptValuesTest() throws IOException, InterruptedException {
    application = Application.load(List.of(Projects.build("../typescript/test/wallets")));
  }

  @AfterAll
  void endProcesses() {
    application.retireScripts();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cell", "Map", "Log"})
  void memberIsAdded_theValueIsRead_butNotIfOneIsRenamed(String field) {
    TestObject first = withValueIn(field);

    assertThat(as("grown", first).call("get" + field)).isEqualTo("{'euros':5}");
    assertThat(as("renamed", first).run("get" + field))
        .asString()
        .contains("lacks 'cents'", "Another jar may succeed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cell", "Map"})
  void valueCannotBeRead_itCannotBeReplaced(String field) {
    TestObject first = withValueIn(field);

    assertThat(as("renamed", first).run("set" + field)).asString().contains("lacks 'cents'");
    TestObject grown = as("grown", first);
    grown.call("set" + field);
    assertThat(grown.call("get" + field)).isEqualTo("{'euros':6}");
  }

  @Test
  void mapIsCleared_anotherTypeCanUseIt() {
    TestObject first = withValueIn("Map");
    TestObject renamed = as("renamed", first);

    renamed.call("clearMap");
    renamed.call("setMap");

    assertThat(renamed.call("getMap")).isEqualTo("{'cents':700}");
    assertThat(as("first", renamed).run("setMap")).asString().contains("lacks 'euros'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cell", "Map", "Log"})
  void fieldHasAMigration_itsOlderValueIsConverted(String field) {
    assertThat(as("migrated", withValueIn(field)).call("get" + field)).isEqualTo("{'cents':500}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cell", "Map"})
  void migratedValueIsWritten_itIsNotConvertedAgain_andOlderCodeRefusesIt(String field) {
    TestObject migrated = as("migrated", withValueIn(field));

    migrated.call("set" + field);

    assertThat(migrated.call("get" + field)).isEqualTo("{'cents':1}");
    assertThat(as("renamed", migrated).run("get" + field)).asString().contains("of version 2");
    assertThat(as("renamed", migrated).run("set" + field)).asString().contains("of version 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cell", "Map", "Log"})
  void rowsAreCheckedWithoutATurn_justThoseThatTheCodeCannotReadAreNamed(String field) {
    TestObject first = withValueIn(field);

    assertThat(unreadableRows("grown", first)).isEmpty();
    assertThat(unreadableRows("migrated", first)).isEmpty();
    assertThat(unreadableRows("renamed", first)).singleElement().asString().contains("'cents'");
  }

  @Test
  void effectsInputIsOfAnEarlierType_itGetsItsDefault_orElseWaits() {
    assertThat(pay("{\"cents\":5}"))
        .isEqualTo(new Outcome.Returned(ByteString.copyFromUtf8("\"5 EUR\"")));
    assertThat(pay("{\"euros\":5}"))
        .isInstanceOfSatisfying(
            Outcome.Unavailable.class,
            waiting -> {
              assertThat(waiting.detail()).contains("lacks 'cents'");
              assertThat(waiting.isAttempt()).isFalse();
            });
  }

  private Outcome pay(String input) {
    var effect = new Outgoing.Effect("key", "pay", ByteString.copyFromUtf8(input));
    return application
        .type("first")
        .orElseThrow()
        .runEffect(new EffectRun("first/x", effect, 1, _ -> {}));
  }

  private List<String> unreadableRows(String name, TestObject stored) {
    ObjectType type = application.type(name).orElseThrow();
    return stored.state.entries.entrySet().stream()
        .flatMap(row -> type.whyUnreadable(name + "/x", row.getKey(), row.getValue()).stream())
        .toList();
  }

  private TestObject withValueIn(String field) {
    var first = new TestObject(application.type("first").orElseThrow());
    first.call("set" + field);
    return first;
  }

  private TestObject as(String type, TestObject earlier) {
    var later = new TestObject(application.type(type).orElseThrow());
    later.state = earlier.state;
    return later;
  }
}
