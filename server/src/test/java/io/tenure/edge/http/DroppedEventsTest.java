package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import org.junit.jupiter.api.Test;

class DroppedEventsTest {
  public static final class Forum extends DurableObject {
    public long post(String text) {
      return emit(text);
    }

    public void retract() {
      dropEvents();
      emit("retracted");
    }

    public void moderate() {
      object(Forum.class, "main").call(Forum::post, "secret");
      object(Forum.class, "main").call(Forum::retract);
    }
  }

  private final TillNode till = new TillNode();

  @Test
  void earlierCallOfTheTransactionHasEmitted_noSocketGetsThat_andTheNumbersGoOn() {
    till.post("/v1/objects/forum/main/post", "{\"text\":\"hello\"}");
    Conversation present = listenAfter(1);
    present.hear();

    till.post("/v1/objects/forum/moderator/moderate", "");

    assertThat(till.post("/v1/objects/forum/main/post", "{\"text\":\"next\"}")).endsWith("\n4");
    for (Conversation socket : new Conversation[] {present, listenAfter(0)}) {
      assertThat(socket.hear())
          .contains("'reset','seq':2", "'seq':3,'data':'retracted'", "'seq':4,'data':'next'")
          .doesNotContain("secret");
    }
  }

  private Conversation listenAfter(long event) {
    return new Conversation(till.node)
        .send("GET /v1/objects/forum/main?after=" + event, "", UPGRADE);
  }
}
