package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sockets that are opened with {@code ?after}. */
class ResumeTest {
  private final OneNode node = new OneNode();

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "2, 999999999999999999"})
  void aSocketIsAheadOfItsObject_itIsResetToTheLastEventAndHearsTheNext(int last, long after) {
    for (int i = 0; i < last; i++) {
      post();
    }

    Conversation socket = resume(after);

    assertThat(socket.hear())
        .containsSubsequence("'hello','seq':" + after + "}", "'reset','seq':" + last + "}");
    post();
    assertThat(socket.hear()).contains("'event','seq':" + (last + 1));
  }

  @Test
  void oneSocketOfARoomIsAhead_theOthersAreNotReset() {
    post();
    Conversation level = resume(1);
    Conversation behind = resume(0);
    Conversation ahead = resume(2);

    assertThat(ahead.hear()).contains("'reset','seq':1}");
    post();

    assertThat(level.hear()).contains("'event','seq':2").doesNotContain("reset");
    assertThat(behind.hear())
        .containsSubsequence("'event','seq':1", "'event','seq':2")
        .doesNotContain("reset");
  }

  private Conversation resume(long after) {
    return new Conversation(node).send("GET /v1/objects/chat/x?after=" + after, "", UPGRADE);
  }

  private void post() {
    assertThat(new Conversation(node).send("POST /v1/objects/chat/x/post", "{'text':'hi'}").hear())
        .startsWith("HTTP/1.1 200");
  }
}
