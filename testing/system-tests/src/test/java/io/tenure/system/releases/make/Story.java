package io.tenure.system.releases.make;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.releases.Answer;
import io.tenure.system.releases.Step;
import io.tenure.system.releases.Step.When;
import io.tenure.system.releases.ThreeNodes;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import java.util.ArrayList;
import java.util.List;

/** Drives a few objects of the old release, and notes what a later one must answer for them. */
final class Story {
  private final ThreeNodes cluster;
  private final String home;
  private final List<Step> steps = new ArrayList<>();
  private int writes;

  /** The number spreads stories over the regions, and over the kinds of key. */
  Story(ThreeNodes cluster, int number) {
    this.cluster = cluster;
    this.home = ThreeNodes.IDS.get(number % 3);
    this.writes = number / 3 + number % 3;
  }

  List<Step> steps() {
    return steps;
  }

  /** That of the story's own region, unless it demands tokens. */
  Client edge() {
    return cluster.edge(home.equals("c") ? "a" : home);
  }

  String home() {
    return home;
  }

  String nextRegion(String region) {
    return ThreeNodes.IDS.get((ThreeNodes.IDS.indexOf(region) + 1) % 3);
  }

  /** Every third key has no time in it, and is stored in another way. */
  Call keyed(Call call) {
    String key = writes++ % 3 == 0 ? Keys.opaque() : Keys.timed();
    return call.withKey(key).withHome(home).withHeader("Content-Type", "application/json");
  }

  Call write(Name object, String method, String arguments) {
    return keyed(object.post(method, arguments));
  }

  Call move(Name object, String region) {
    return Call.of("POST", object.adminPath() + "/move")
        .withBody("{\"home\":\"" + region + "\"}")
        .withKey(Keys.timed());
  }

  /** Creates a tally in another region than the story's own objects. */
  Name createAbroad(Name tally) {
    send(write(tally, "create", "{}").withHome(nextRegion(home)));
    return tally;
  }

  private Answer ask(Call call) {
    return new Step(When.ALWAYS, call, List.of()).ask(cluster);
  }

  /** Sends a request that must succeed, and is not repeated later. */
  Answer send(Call call) {
    Answer answer = ask(call);
    assertThat(answer.status()).as("%s got %s", call, answer).isBetween(200, 204);
    return answer;
  }

  /** Sends a write, whose repeat must get the same result. */
  void keep(Call write) {
    expect(When.ALWAYS, write, send(write));
  }

  void keepRejection(Call write) {
    Answer answer = ask(write);
    assertThat(answer.status()).isEqualTo(409);
    var lasting = Json.object().put("code", "rejected").set("detail", answer.body().get("detail"));
    expect(When.ALWAYS, write, new Answer(409, lasting));
  }

  /** Sends a read, which must get the same answer until a later step writes. */
  void keepRead(When when, Call read) {
    expect(when, read, send(read));
  }

  /** Waits until the old release gives this answer. */
  void await(Call read, Answer answer) {
    var step = new Step(When.SOON, read, List.of(answer));
    Patience.await(step.toString()).until(() -> step.ask(cluster), step::isRight);
  }

  void expect(When when, Call call, Answer... anyOf) {
    steps.add(new Step(when, call, List.of(anyOf)));
  }

  /** Demands these entries of a tally, such as "m1 by old", in the end. */
  void expectEntries(Name tally, String... entries) {
    expect(When.SOON, tally.get("entries"), Answer.ofTexts(List.of(entries)));
  }
}
