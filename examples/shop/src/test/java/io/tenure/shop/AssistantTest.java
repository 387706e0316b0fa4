package io.tenure.shop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tenure.junit.TenureExtension;
import io.tenure.junit.TestObject;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AssistantTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  private final TestObject<Assistant> assistant = tenure.object(Assistant.class, "ann");
  @AutoClose private MockModel model;

  @BeforeEach
  void startModel() throws IOException {
    model = new MockModel(0, Duration.ZERO);
    tenure.config("model", model.url());
  }

  @Test
  void theModelAnswers_itsPiecesAreStreamedAndTheWholeIsKept() {
    assistant.call(Assistant::ask, "green tea");
    tenure.settle();

    var events = assistant.events(Map.class);
    int lastStart = events.lastIndexOf(Map.of("started", "green tea"));
    assertEquals(
        List.of(Map.of("piece", "green"), Map.of("piece", " tea"), Map.of("ended", "done")),
        events.subList(lastStart + 1, events.size()));
    assertEquals(
        List.of(new Assistant.Exchange("green tea", "green tea")),
        assistant.call(Assistant::history));
  }

  @Test
  void itIsStopped_noLaterOwnerAnswers() {
    assistant.call(Assistant::ask, "green tea");
    assertTrue(assistant.call(Assistant::stop));
    assistant.crashOwner();
    tenure.settle();

    assertEquals(List.of(Map.of("ended", "cancelled")), assistant.events(Map.class));
    assertFalse(assistant.call(Assistant::stop));
  }

  @Test
  void aSecondQuestionComes_onlyThatIsAnswered() {
    assistant.call(Assistant::ask, "tea");
    assistant.call(Assistant::ask, "coffee");
    tenure.settle();

    assertFalse(assistant.events(Map.class).contains(Map.of("ended", "cancelled")));
    assertEquals(
        List.of(new Assistant.Exchange("coffee", "coffee")), assistant.call(Assistant::history));
  }

  @Test
  void theModelAnswersWithAnError_thatIsNotTakenForAnAnswer() {
    tenure.config("model", model.url().replace("/answer", "/missing"));
    assistant.call(Assistant::ask, "tea");
    tenure.advance(Duration.ofMinutes(1));

    assertEquals(Map.of("ended", "effect_failed"), assistant.events(Map.class).getLast());
    assertEquals(List.of(), assistant.call(Assistant::history));
  }
}
