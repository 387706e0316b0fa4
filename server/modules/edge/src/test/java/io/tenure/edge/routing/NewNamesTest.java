package io.tenure.edge.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NewNamesTest {
  private final NewNames names = new NewNames();

  @Test
  void whileAnImportHasEveryPlace_anotherMethodGetsAFew() {
    assertThat(begin("counter/first-", "add")).hasSize(4096);

    assertThat(begin("chat/", "post")).hasSize(64);
    assertThat(begin("counter/second-", "add")).isEmpty();
  }

  @Test
  void whenThatMethodsCallsEnd_itsPlacesDoNotGoToTheImport() {
    begin("counter/first-", "add");

    begin("chat/first-", "post").forEach(names::end);

    assertThat(begin("counter/second-", "add")).isEmpty();
    assertThat(begin("chat/second-", "post")).hasSize(64);
  }

  @Test
  void callsToOneName_shareAPlaceUntilTheLastEnds() {
    String name = begin("counter/first-", "add").getFirst();
    assertThat(names.tryBegin(name, "add")).isTrue();

    names.end(name);
    assertThat(begin("counter/second-", "add")).isEmpty();

    names.end(name);
    assertThat(begin("counter/second-", "add")).hasSize(1);
  }

  private List<String> begin(String prefix, String method) {
    return IntStream.range(0, 5000)
        .mapToObj(i -> prefix + i)
        .filter(name -> names.tryBegin(name, method))
        .toList();
  }
}
