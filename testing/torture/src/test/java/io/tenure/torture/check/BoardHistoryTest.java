package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.history.Entry.Call.Purpose;
import io.tenure.torture.history.Entry.Frame.Kind;
import io.tenure.torture.history.Name;
import org.junit.jupiter.api.Test;

class BoardHistoryTest {
  private final Story story = new Story(Name.BOARD);

  @Test
  void snapshotsThatFollowTheEvents_pass() {
    put(1, 2, "red").returns("{'seq':1}");
    snapshot(3, 4).returns("{'seq':1,'shapes':{'s':'red'}}");
    story.call(5, 6, "delete", "{'id':'s'}").timesOut();
    story.frame(7, Kind.OPEN, 1, "null");
    story.frame(8, Kind.HELLO, 1, "null");
    story.frame(9, Kind.EVENT, 2, "{'id':'s','shape':null}");
    snapshot(10, 11).returns("{'seq':2,'shapes':{}}");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void snapshotWithAnOlderShape_isNotLinearizable() {
    put(1, 2, "red").returns("{'seq':1}");
    put(3, 4, "blue").returns("{'seq':2}");
    snapshot(5, 6).returns("{'seq':2,'shapes':{'s':'red'}}");
    assertThat(story.broken()).containsOnly(LINEARIZABLE);
  }

  @Test
  void shapeMissingAtTheEnd_wasNotSaved() {
    put(1, 2, "red").returns("{'seq':1}");
    snapshot(5, 6).as(Purpose.AUDIT).returns("{'seq':1,'shapes':{}}");
    assertThat(story.broken()).containsOnly(SAVED);
  }

  private Story.Attempt put(long from, long until, String shape) {
    return story.call(from, until, "put", "{'id':'s','shape':'%s'}".formatted(shape));
  }

  private Story.Attempt snapshot(long from, long until) {
    return story.call(from, until, "snapshot", "{}");
  }
}
