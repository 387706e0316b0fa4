package io.tenure.torture.check;

import static io.tenure.torture.check.Story.SECOND;
import static io.tenure.torture.history.Promise.AT_MOST_ONCE;
import static io.tenure.torture.history.Promise.CONTRACT;
import static io.tenure.torture.history.Promise.FENCED;
import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.ONE_COPY;
import static io.tenure.torture.history.Promise.SAVED;
import static io.tenure.torture.history.Promise.SOCKETS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call.Purpose;
import io.tenure.torture.history.Name;
import org.junit.jupiter.api.Test;

class CounterHistoryTest {
  private final Story story = new Story(Name.COUNTER);

  @Test
  void overlappingCallsInAnyOrder_pass() {
    add(1, 5).returns("2");
    add(2, 4).returns("1");
    get(3, 6).returns("0");
    get(7, 8).as(Purpose.AUDIT).returns("2");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void addInDoubtThatAppliesMuchLater_passes() {
    add(1, 2).timesOut();
    get(3, 4).returns("0");
    get(50, 51).returns("1");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void anotherCallUnderATakenKeyThatIsRefused_passes() {
    add(1, 2).key("k").returns("1");
    add(3, 4).key("k").as(Purpose.KEY_REUSE).gets(Answer.notApplied(Answer.KEY_REUSED));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void anotherCallUnderATakenKeyThatGetsTheFirstResult_breaksAtMostOnce() {
    add(1, 2).key("k").returns("1");
    add(3, 4).key("k").as(Purpose.KEY_REUSE).returns("1");
    assertThat(story.broken()).containsOnly(AT_MOST_ONCE);
  }

  @Test
  void staleRead_isNotLinearizable() {
    add(1, 2).returns("1");
    get(3, 4).returns("0");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void readThatIsLaterTakenBack_isNotLinearizable() {
    add(1, 2).timesOut();
    get(3, 4).returns("1");
    get(5, 6).returns("0");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void readOfAnAddNotYetSent_isNotLinearizable() {
    get(1, 2).returns("1");
    add(3, 4).returns("1");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void acknowledgedAddMissingAtTheEnd_wasNotSaved() {
    add(1, 2).returns("1");
    get(3, 4).as(Purpose.AUDIT).returns("0");
    assertThat(story.broken()).containsOnly(SAVED, LINEARIZABLE);
  }

  @Test
  void acknowledgedAddWhoseValueIsMadeAgain_wasNotSaved() {
    add(1, 2).returns("1");
    add(3, 4).returns("1");
    get(5, 6).as(Purpose.AUDIT).returns("1");
    assertThat(story.broken()).contains(SAVED);
  }

  @Test
  void twoAddsReturningOneValue_wereNotFenced() {
    add(1, 4).returns("1");
    add(2, 3).returns("1");
    assertThat(story.broken()).containsOnly(FENCED);
  }

  @Test
  void retryThatAppliesAgain_breaksAtMostOnce() {
    add(1, 2).key("k").timesOut();
    add(3, 4).key("k").returns("2");
    assertThat(story.broken()).containsOnly(AT_MOST_ONCE);
  }

  @Test
  void retryThatGetsTheFirstResult_passes() {
    add(1, 2).key("k").timesOut();
    add(3, 4).returns("2");
    add(5, 6).key("k").returns("1");
    add(7, 8).key("k").returns("1");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void repeatWithAnotherResult_breaksAtMostOnce() {
    add(1, 2).key("k").returns("1");
    add(3, 4).key("k").returns("2");
    assertThat(story.broken()).containsOnly(AT_MOST_ONCE);
  }

  @Test
  void refusedAddThatApplied_breaksAtMostOnce() {
    add(1, 2).isRefused();
    get(3, 4).returns("1");
    assertThat(story.broken()).containsOnly(AT_MOST_ONCE);
  }

  @Test
  void refusedAttemptThatAppliedBeforeItsRetry_isNotLinearizable() {
    add(1, 2).key("k").isRefused();
    get(3, 4).returns("1");
    add(5, 6).key("k").returns("1");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void keyExpiredAfterItsWindow_passes() {
    add(1, 2).key("k").returns("1");
    add(50, 51).key("k").gets(Answer.notApplied("key_expired"));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void keyExpiredWithinItsWindow_breaksAtMostOnce() {
    add(1, 2).key("k").returns("1");
    add(9, 10).key("k").gets(Answer.notApplied("key_expired"));
    assertThat(story.broken()).containsOnly(AT_MOST_ONCE);
  }

  @Test
  void errorThatNoFaultExcuses_breaksTheContract() {
    add(1, 2).gets(Answer.notApplied("object_failed"));
    assertThat(story.broken()).containsOnly(CONTRACT);
  }

  @Test
  void oldEpochAnsweringAnEarlierRequestLate_passes() {
    get(1, 9).by("h1", 1).returns("0");
    get(3, 4).by("h2", 2).returns("0");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void returnToAnOlderEpoch_isASecondCopy() {
    get(1, 2).by("h2", 2).returns("0");
    get(3, 4).by("h1", 1).returns("0");
    assertThat(story.broken()).containsOnly(ONE_COPY);
  }

  @Test
  void twoOwnersOfOneEpoch_areASecondCopy() {
    get(1, 4).by("h1", 1).returns("0");
    get(2, 3).by("h2", 1).returns("0");
    assertThat(story.broken()).containsOnly(ONE_COPY);
  }

  @Test
  void writeAcknowledgedByALoneRegion_wasNotSaved() {
    story.add(new Entry.Cutoff(SECOND, 9 * SECOND, "a"));
    add(2, 3).returns("1");
    assertThat(story.broken()).containsOnly(SAVED);
  }

  @Test
  void quorumReadAnsweredByALoneRegion_isNotLinearizable() {
    story.add(new Entry.Cutoff(SECOND, 9 * SECOND, "a"));
    get(2, 3).byQuorum().returns("0");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void loneRegionReadingByLeaseAndWritingOnceHealed_passes() {
    story.add(new Entry.Cutoff(SECOND, 9 * SECOND, "a"));
    get(2, 3).returns("0");
    add(2, 10).returns("1");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void oneSocketsCallsAppliedOutOfOrder_breakSockets() {
    add(1, 5).onSocket().returns("2");
    add(2, 5).onSocket().returns("1");
    assertThat(story.broken()).containsOnly(SOCKETS);
  }

  @Test
  void socketCallThatItsRetryAppliedLater_passes() {
    add(1, 5).onSocket().key("k").timesOut();
    add(2, 5).onSocket().returns("1");
    add(6, 7).key("k").returns("2");
    assertThat(story.broken()).isEmpty();
  }

  private Story.Attempt add(long from, long until) {
    return story.call(from, until, "add", "{'by':1}");
  }

  private Story.Attempt get(long from, long until) {
    return story.call(from, until, "get", "{}");
  }
}
