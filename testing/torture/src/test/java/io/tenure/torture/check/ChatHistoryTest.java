package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.AT_MOST_ONCE;
import static io.tenure.torture.history.Promise.CONTRACT;
import static io.tenure.torture.history.Promise.EVENTS;
import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.SAVED;
import static io.tenure.torture.history.Promise.SOCKETS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry.Call.Purpose;
import io.tenure.torture.history.Entry.Cutoff;
import io.tenure.torture.history.Entry.Frame.Kind;
import io.tenure.torture.history.Name;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChatHistoryTest {
  private final Story story = new Story(Name.CHAT);

  @Test
  void postInDoubtThatEveryoneSeesInOnePlace_passes() {
    subscribe();
    post(2, 3, "a").timesOut();
    post(4, 5, "b").returns("{'seq':2}");
    event(6, 1, "a");
    event(7, 2, "b");
    history(8, 9).returns("[{'seq':1,'text':'a','author':null},{'seq':2,'text':'b'}]");
    story.frame(10, Kind.LEFT, 2, "null");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void historyThatLacksAMessage_isNotLinearizable() {
    post(2, 3, "a").returns("{'seq':1}");
    post(4, 5, "b").returns("{'seq':2}");
    history(8, 9).returns("[{'seq':2,'text':'b'}]");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void messageThatNobodyPosted_isNotLinearizable() {
    history(8, 9).returns("[{'seq':1,'text':'a'}]");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void postInDoubtPlacedBeforeAnEarlierOne_isNotLinearizable() {
    post(2, 3, "a").returns("{'seq':2}");
    post(4, 5, "b").timesOut();
    history(8, 9).returns("[{'seq':1,'text':'b'},{'seq':2,'text':'a'}]");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void acknowledgedPostReplacedByAnother_wasNotSaved() {
    post(2, 3, "a").returns("{'seq':1}");
    post(4, 5, "b").timesOut();
    history(8, 9).returns("[{'seq':1,'text':'b'}]");
    assertThat(story.broken()).containsOnly(SAVED, LINEARIZABLE);
  }

  @Test
  void keyedPostThatAppearsTwice_breaksAtMostOnce() {
    post(2, 3, "a").key("k").timesOut();
    post(4, 5, "a").key("k").returns("{'seq':2}");
    history(8, 9).returns("[{'seq':1,'text':'a'},{'seq':2,'text':'a'}]");
    assertThat(story.broken()).containsOnly(AT_MOST_ONCE);
  }

  @Test
  void refusedPostThatAppears_breaksAtMostOnce() {
    post(2, 3, "a").isRefused();
    history(8, 9).returns("[{'seq':1,'text':'a'}]");
    assertThat(story.broken()).containsOnly(AT_MOST_ONCE);
  }

  @Test
  void emptyPostThatIsAccepted_breaksTheContract() {
    post(2, 3, "").returns("{'seq':1}");
    assertThat(story.broken()).containsOnly(CONTRACT);
  }

  @Test
  void eventThatIsLaterLost_wasNotSaved() {
    subscribe();
    post(2, 3, "a").timesOut();
    event(4, 1, "a");
    history(8, 9).as(Purpose.AUDIT).returns("[]");
    assertThat(story.broken()).containsOnly(SAVED, LINEARIZABLE);
  }

  @Test
  void eventThatIsLaterReplaced_breaksEvents() {
    subscribe();
    post(2, 3, "a").timesOut();
    event(4, 1, "a");
    post(5, 6, "b").timesOut();
    history(8, 9).returns("[{'seq':1,'text':'b'}]");
    assertThat(story.broken()).containsOnly(EVENTS, LINEARIZABLE);
  }

  @Test
  void skippedEvent_breaksEvents() {
    subscribe();
    post(2, 3, "a").returns("{'seq':1}");
    post(4, 5, "b").returns("{'seq':2}");
    event(6, 2, "b");
    assertThat(story.broken()).containsOnly(EVENTS);
  }

  @Test
  void repeatedEvent_breaksEvents() {
    subscribe();
    post(2, 3, "a").returns("{'seq':1}");
    event(4, 1, "a");
    event(5, 1, "a");
    assertThat(story.broken()).containsOnly(EVENTS);
  }

  @Test
  void lastEventThatNeverCame_breaksEvents() {
    subscribe();
    post(2, 3, "a").returns("{'seq':1}");
    story.frame(30, Kind.LEFT, 1, "null");
    assertThat(story.broken()).containsOnly(EVENTS);
  }

  @Test
  void helloThatIgnoresAfter_breaksEvents() {
    story.frame(0, Kind.OPEN, 0, "null");
    story.frame(1, Kind.HELLO, 5, "null");
    assertThat(story.broken()).containsOnly(EVENTS);
  }

  @Test
  void resetOverRecentEvents_breaksEvents() {
    subscribe();
    post(2, 3, "a").returns("{'seq':1}");
    story.frame(4, Kind.RESET, 1, "null");
    assertThat(story.broken()).containsOnly(EVENTS);
  }

  @Test
  void resetOverOldEvents_passes() {
    subscribe();
    post(2, 3, "a").returns("{'seq':6}");
    post(4, 5, "b").returns("{'seq':1005}");
    story.frame(6, Kind.RESET, 5, "null");
    event(7, 6, "a");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void socketClosedByALiveEdge_breaksSockets() {
    subscribe();
    story.frame(5, Kind.BROKEN, 0, "'1011'");
    assertThat(story.broken()).containsOnly(SOCKETS);
  }

  @Test
  void socketLostWithItsEdge_passes() {
    subscribe();
    story.frame(5, Kind.BROKEN, 0, "'1006'");
    history(6, 6).gets(Answer.notApplied(Answer.DISCONNECTED));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void socketSentAwayLongAfterOnlyOtherEdgesReachedTheObject_passes() {
    subscribe();
    post(2, 3, "a").via("b").returns("{'seq':1}");
    story.frame(22, Kind.BROKEN, 0, "'1013 out of reach'");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void socketSentAwayAtTheEndOfALongFailover_breaksSockets() {
    subscribe();
    post(19, 20, "a").via("b").returns("{'seq':1}");
    story.frame(22, Kind.BROKEN, 0, "'1013 out of reach'");
    assertThat(story.broken()).containsOnly(SOCKETS);
  }

  @Test
  void socketSentAwayByAnEdgeThatReachesTheObject_breaksSockets() {
    subscribe();
    post(2, 3, "a").via("b").returns("{'seq':1}");
    post(19, 20, "b").returns("{'seq':2}");
    story.frame(22, Kind.BROKEN, 0, "'1013 out of reach'");
    assertThat(story.broken()).containsOnly(SOCKETS);
  }

  @Test
  void socketSentAwayByAnEdgeThatIsCutOffForLong_passes() {
    subscribe();
    story.add(new Cutoff(2 * Story.SECOND, 30 * Story.SECOND, "a"));
    story.frame(22, Kind.BROKEN, 0, "'1013 out of reach'");
    assertThat(story.broken()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"10, 30, a, 1013", "0, 16, a, 1013", "2, 30, b, 1013", "2, 30, a, 1011"})
  void socketClosedDuringAShortEarlierOrOtherCutOrWithAnotherCode_breaksSockets(
      long from, long until, String edge, int code) {
    subscribe();
    story.add(new Cutoff(from * Story.SECOND, until * Story.SECOND, edge));
    story.frame(22, Kind.BROKEN, 0, "'" + code + " out of reach'");
    assertThat(story.broken()).containsOnly(SOCKETS);
  }

  private void subscribe() {
    story.frame(0, Kind.OPEN, 0, "null");
    story.frame(1, Kind.HELLO, 0, "null");
  }

  private void event(long at, long seq, String text) {
    story.frame(at, Kind.EVENT, seq, "{'text':'%s'}".formatted(text));
  }

  private Story.Attempt post(long from, long until, String text) {
    return story.call(from, until, "post", "{'text':'%s'}".formatted(text));
  }

  private Story.Attempt history(long from, long until) {
    return story.call(from, until, "history", "{'limit':4}");
  }
}
