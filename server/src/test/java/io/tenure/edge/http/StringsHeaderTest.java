package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A query has no quotes, so a header says which of its arguments are strings. */
class StringsHeaderTest {
  public static final class Mirror extends DurableObject {
    @ReadOnly
    public List<Object> show(Json any, Object other, long number) {
      return List.of(any, other, number);
    }
  }

  private static final String READ = "GET /v1/objects/mirror/x/show?any=7&other=true&number=1";

  private final OneNode node = new OneNode();

  @Test
  void twoReadsDifferOnlyInTheHeader_eachGetsItsOwnAnswer() {
    var plain = new Conversation(node).send(READ, "");
    var alike = new Conversation(node).send(READ, "");
    var marked = new Conversation(node).send(READ, "", "Tenure-Strings: any, other,number");

    assertThat(plain.hear()).endsWith("[7,true,1]");
    assertThat(alike.hear()).endsWith("[7,true,1]");
    assertThat(marked.hear()).endsWith("['7','true',1]");
  }
}
