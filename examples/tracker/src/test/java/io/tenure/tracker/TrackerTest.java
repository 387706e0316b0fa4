package io.tenure.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Json;
import io.tenure.api.Rejected;
import io.tenure.junit.TenureExtension;
import io.tenure.junit.TestObject;
import io.tenure.tracker.Tracker.Hit;
import io.tenure.tracker.Tracker.Issue;
import io.tenure.tracker.Tracker.Page;
import io.tenure.tracker.Tracker.Status;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TrackerTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  private final TestObject<Tracker> web = tenure.object(Tracker.class, "web");

  @Test
  void aNewProjectIsEmpty() {
    assertThat(list(Map.of())).isEqualTo(new Page(List.of(), null, 0));
    assertThatThrownBy(() -> web.call(Tracker::setStatus, 1L, Status.DONE))
        .isInstanceOf(Rejected.class);
  }

  @Test
  void filtersCombine_andPagesFollowEachOther() {
    for (int i = 1; i <= 120; i++) {
      web.call(Tracker::open, "Issue " + i, "", List.of(i % 2 == 0 ? "bug" : "idea"));
    }
    web.call(Tracker::setStatus, 120L, Status.DONE);
    web.call("assign", Map.of("id", 7, "assignee", "ann"));

    Page first = list(Map.of("label", "bug", "status", "OPEN"));
    Page second = list(Map.of("label", "bug", "status", "OPEN", "before", first.next()));

    assertThat(first.issues()).extracting(Issue::id).hasSize(50).startsWith(118L).endsWith(20L);
    assertThat(second.issues()).extracting(Issue::id).hasSize(9).startsWith(18L);
    assertThat(second.next()).isNull();
    assertThat(list(Map.of("assignee", "ann")).issues()).extracting(Issue::id).containsExactly(7L);
  }

  @Test
  void anIssueRepeatsAWordVeryOften_searchesAreAnsweredOrRefused() {
    web.call(Tracker::open, "Log", "a ".repeat(24_000), List.of());

    assertThatThrownBy(() -> web.call(Tracker::open, "Log", "a ".repeat(60_000), List.of()))
        .isInstanceOf(Rejected.class);
    assertThatThrownBy(() -> web.call(Tracker::search, "a ".repeat(900)))
        .isInstanceOf(Rejected.class);
    assertThat(web.call(Tracker::search, "a a a"))
        .extracting(Hit::excerpt)
        .containsExactly("a ".repeat(40));
  }

  @Test
  void searchFollowsEdits_andTakesAnyText() {
    web.call(Tracker::open, "Slow start", "It crashed in the C++ part", List.of());
    web.call(Tracker::open, "Typo", "", List.of());
    web.call(Tracker::edit, 2L, "Crashes at login", "");

    assertThat(web.call(Tracker::search, "crash")).extracting(Hit::id).containsExactly(2L, 1L);
    assertThat(web.call(Tracker::search, " c++ - \"part")).extracting(Hit::id).containsExactly(1L);
    assertThat(web.call(Tracker::search, "")).isEmpty();
  }

  @Test
  void aChangeAndItsEvent_areSavedOnce_evenIfTheOwnerCrashes() {
    Issue issue = web.crashOwnerDuring(() -> web.call(Tracker::open, "Leak", "", List.of("bug")));
    web.crashOwner();

    assertThat(issue.labels()).isEqualTo(Json.parse("[\"bug\"]"));
    assertThat(issue.createdAt()).isEqualTo(tenure.now());
    assertThat(web.events(Issue.class)).containsExactly(issue);
    assertThat(list(Map.of())).isEqualTo(new Page(List.of(issue), null, 1));
  }

  private Page list(Map<String, ?> filters) {
    return web.call("list", filters).as(Page.class);
  }
}
