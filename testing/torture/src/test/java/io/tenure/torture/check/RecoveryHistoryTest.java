package io.tenure.torture.check;

import static io.tenure.torture.check.Story.SECOND;
import static io.tenure.torture.history.Promise.BACK_IN_TIME;
import static io.tenure.torture.history.Promise.CONTRACT;
import static io.tenure.torture.history.Promise.NO_AMNESIA;
import static io.tenure.torture.history.Promise.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call.Purpose;
import io.tenure.torture.history.Name;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryHistoryTest {
  private final Story story = new Story(Name.COUNTER);

  @Test
  void backAfterNineSeconds_passes() {
    watch(10, 25, true, "a");
    probe(11, 19).returns("1");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void backAfterElevenSeconds_isLate() {
    watch(10, 25, true, "a");
    probe(11, 21).returns("1");
    assertThat(story.broken()).containsOnly(BACK_IN_TIME);
  }

  @Test
  void answerToAnEarlierProbe_doesNotRestartTheClock() {
    watch(10, 25, true, "a");
    probe(9, 12).returns("1");
    probe(13, 21).returns("2");
    assertThat(story.broken()).containsOnly(BACK_IN_TIME);
  }

  @Test
  void secondOutageInTheSameWatch_isLate() {
    watch(10, 25, true, "a");
    probe(11, 12).returns("1");
    probe(13, 24).timesOut();
    assertThat(story.broken()).containsOnly(BACK_IN_TIME);
  }

  @Test
  void outageWhereNothingIsPromised_passes() {
    watch(10, 25, false, "a");
    probe(11, 21).timesOut();
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void serviceIsPromisedAtAnEdgeThatNobodyProbed_isNotTakenForKept() {
    watch(10, 25, true, "b");
    probe(11, 19).returns("1");
    assertThat(story.broken()).containsOnly(BACK_IN_TIME);
  }

  @Test
  void probesPassButEveryOrdinaryWriteIsRefused_isNotTakenForAPass() {
    probe(1, 2).returns("1");
    for (int i = 0; i < ProgressCheck.ENOUGH_CALLS; i++) {
      story.call(3 + i, 4 + i, "add", "{'by':1}").timesOut();
    }
    assertThat(story.broken()).containsOnly(CONTRACT);
  }

  @Test
  void observationThatDidNotHold_breaksItsPromise() {
    story.add(new Entry.Observation(SECOND, SAVED, true, "it can be read"));
    story.add(new Entry.Observation(SECOND, NO_AMNESIA, false, "it waits for its peer"));
    assertThat(story.broken()).containsOnly(NO_AMNESIA);
  }

  private void watch(long from, long until, boolean promised, String edge) {
    story.add(new Entry.Watch(from * SECOND, until * SECOND, "kill", promised, List.of(edge)));
  }

  private Story.Attempt probe(long from, long until) {
    return story.call(from, until, "add", "{'by':1}").as(Purpose.PROBE);
  }
}
