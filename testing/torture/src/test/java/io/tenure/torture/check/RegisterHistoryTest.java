package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.AT_MOST_ONCE;
import static io.tenure.torture.history.Promise.FENCED;
import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.history.Entry.Call.Purpose;
import io.tenure.torture.history.Name;
import org.junit.jupiter.api.Test;

class RegisterHistoryTest {
  private final Story story = new Story(Name.REGISTER);

  @Test
  void casThatOnlyASetInDoubtExplains_passes() {
    set(1, 2, "a").returns("null");
    set(3, 4, "b").timesOut();
    cas(5, 6, "a", "c").returns("false");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void casFailingOnTheRightValue_isNotLinearizable() {
    set(1, 2, "a").returns("null");
    cas(3, 4, "a", "b").returns("false");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void valueThatComesBack_isNotLinearizable() {
    set(1, 9, "a").returns("null");
    set(1, 9, "b").returns("null");
    get(2, 3).returns("'a'");
    get(4, 5).returns("'b'");
    get(6, 7).returns("'a'");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void twoSwapsOfOneValue_wereNotFenced() {
    set(1, 2, "a").returns("null");
    cas(3, 6, "a", "b").returns("true");
    cas(4, 5, "a", "c").returns("true");
    assertThat(story.broken()).containsOnly(FENCED, LINEARIZABLE);
  }

  @Test
  void refusedSetThatApplied_breaksAtMostOnce() {
    set(1, 2, "a").isRefused();
    get(3, 4).returns("'a'");
    assertThat(story.broken()).containsOnly(AT_MOST_ONCE, LINEARIZABLE);
  }

  @Test
  void acknowledgedSetMissingAtTheEnd_wasNotSaved() {
    set(1, 2, "a").returns("null");
    set(3, 4, "b").returns("null");
    get(5, 6).as(Purpose.AUDIT).returns("'a'");
    assertThat(story.broken()).containsOnly(SAVED, LINEARIZABLE);
  }

  private Story.Attempt set(long from, long until, String value) {
    return story.call(from, until, "set", "{'value':'%s'}".formatted(value));
  }

  private Story.Attempt cas(long from, long until, String expect, String value) {
    return story.call(from, until, "cas", "{'expect':'%s','value':'%s'}".formatted(expect, value));
  }

  private Story.Attempt get(long from, long until) {
    return story.call(from, until, "get", "{}");
  }
}
