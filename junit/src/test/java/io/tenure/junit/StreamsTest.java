package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StreamsTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static class Speaker extends DurableObject {
    record Say(String text) implements Effect {
      @Override
      public Object run(Context context) throws Exception {
        for (String word : text.split(" ", -1)) {
          if (word.equals("oops")) {
            throw new Rejected("a slip of the tongue");
          }
          context.step(word, () -> context.write(word + "\n"));
        }
        return null;
      }
    }

    /** Writes some UTF-16 units of a text, one at a time. */
    record Spell(int from, int to) implements Effect {
      @Override
      public Object run(Context context) throws InterruptedException {
        for (int i = from; i < to; i++) {
          context.write("a🎉b".substring(i, i + 1));
        }
        return null;
      }
    }

    @Override
    protected WebResponse onRequest(WebRequest request) {
      return switch (request.path()) {
        case "/say" ->
            streamOf(startEffect(new Say(request.text())), "text/plain")
                .withHeader("x-voice", "low");
        case "/whole" -> streamOf(startEffect(new Spell(0, 4)), "text/plain");
        case "/start" -> streamOf(startEffect(new Spell(0, 2)), "text/plain");
        case "/end" -> streamOf(startEffect(new Spell(2, 4)), "text/plain");
        case "/events" -> WebResponse.events(1);
        default -> streamOf("no such key", "text/plain");
      };
    }

    public void post(String text) {
      emit(text);
    }
  }

  @Test
  void anEffectWritesInSteps_theResponseHasEachPartOnce() {
    WebResponse response = request(WebRequest.of("POST", "/say").withBody("one two three"));

    assertThat(response.bodyText()).isEqualTo("one\ntwo\nthree\n");
    assertThat(response.header("x-voice")).contains("low");
  }

  @Test
  void theEffectFailsOrIsNotOfThisTurn_theRequestFails() {
    assertThatThrownBy(() -> request(WebRequest.of("POST", "/say").withBody("one oops")))
        .isInstanceOf(ObjectFailedException.class);
    assertThatThrownBy(() -> request(WebRequest.of("POST", "/other")))
        .hasMessageContaining("that this turn has started");
  }

  @Test
  void anEmojiIsDividedBetweenTwoWrites_itArrivesWhole_butHalfOfOneFailsTheRequest() {
    assertThat(request(WebRequest.of("POST", "/whole")).bodyText()).isEqualTo("a🎉b");
    assertThatThrownBy(() -> request(WebRequest.of("POST", "/start")))
        .isInstanceOf(ObjectFailedException.class);
    assertThatThrownBy(() -> request(WebRequest.of("POST", "/end")))
        .isInstanceOf(ObjectFailedException.class);
  }

  @Test
  void eventsAreStreamed_theResponseHasThoseSoFar() {
    var speaker = tenure.object(Speaker.class, "x");
    speaker.call(Speaker::post, "a");
    speaker.call(Speaker::post, "b");

    WebResponse response = request(WebRequest.of("GET", "/events"));

    assertThat(response.header("content-type")).contains("text/event-stream");
    assertThat(response.bodyText()).isEqualTo("id: 1\n\nid: 2\ndata: \"b\"\n\n");
  }

  private WebResponse request(WebRequest request) {
    return tenure.object(Speaker.class, "x").request(request);
  }
}
