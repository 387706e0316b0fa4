package io.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Json;
import io.tenure.testkit.Name;
import io.tenure.testkit.Socket;
import tools.jackson.databind.JsonNode;

/** The calls and checks that most tests need. */
public final class Quillroom {
  private Quillroom() {}

  public static Call add(Name counter, long by) {
    return counter.post("add", "{\"by\": " + by + "}");
  }

  public static long totalOf(Name counter, Client edge) {
    return edge.insist(counter.get("get")).value().longValue();
  }

  public static Call post(Name chat, String text) {
    return chat.post("post", textArguments(text));
  }

  public static String textArguments(String text) {
    return Json.object().put("text", text).toString();
  }

  public static void assertJson(JsonNode actual, String expected) {
    // As nodes, since a JsonNode would otherwise be compared as an Iterable of its values.
    assertThat((Object) actual).isEqualTo(Json.parse(expected));
  }

  public static void assertHello(Socket socket, long seq) {
    assertJson(socket.nextInFeed(), "{\"t\": \"hello\", \"seq\": " + seq + "}");
  }

  /** Returns the data of the next frame in the feed, which must be this event. */
  public static JsonNode assertEvent(Socket socket, long seq) {
    JsonNode frame = socket.nextInFeed();
    assertThat(frame.path("t").asString() + " " + frame.path("seq")).isEqualTo("event " + seq);
    return frame.required("data");
  }
}
