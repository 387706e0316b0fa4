package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A {@code Tenure-Home} that names a region which the cluster does not have, or no longer has. */
class HomeHeaderTest {
  private static final String GONE = "Tenure-Home: gone";
  private static final String OBJECT = "/v1/objects/counter/x";

  private final OneNode node = new OneNode();

  @Test
  void theObjectExists_theHeaderIsIgnored() {
    request("POST " + OBJECT + "/add", "{'by':1}");

    assertThat(request("POST " + OBJECT + "/add", "{'by':1}", GONE)).endsWith("\n2");
    assertThat(request("GET " + OBJECT + "/get", "", GONE)).endsWith("\n2");
    assertThat(request("GET " + OBJECT, "", UPGRADE, GONE)).contains("'hello'");
  }

  @Test
  void theObjectIsNew_theCallIsRefusedAndCreatesNothing() {
    assertThat(request("POST " + OBJECT + "/add", "{'by':1}", GONE))
        .contains("'bad_request'", "must be one of [a]", "'applied':'no'");
    assertThat(request("GET " + OBJECT, "", UPGRADE, GONE)).contains("'bad_request'");

    assertThat(request("GET /v1/admin/objects/counter/x", "")).contains("'home':null");
  }

  @Test
  void anotherSocketJoinsTheNewObjectAtTheSameMoment_itIsNotRefusedToo() {
    var mistaken = new Conversation(node).send("GET " + OBJECT, "", UPGRADE, GONE);
    var sound = new Conversation(node).send("GET " + OBJECT, "", UPGRADE);

    assertThat(mistaken.hear()).contains("'bad_request'");
    assertThat(sound.hear()).contains("'hello'");
  }

  private String request(String request, String body, String... headers) {
    return new Conversation(node).send(request, body, headers).hear();
  }
}
