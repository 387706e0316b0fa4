package io.tenure.system.releases.make;

import static io.tenure.system.releases.Step.When.ALWAYS;
import static io.tenure.system.releases.Step.When.AT_FIRST;
import static io.tenure.system.releases.Step.When.ONCE_NAMED;
import static io.tenure.system.releases.Step.When.SOON;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.releases.Answer;
import io.tenure.system.releases.Release;
import io.tenure.testkit.Call;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import java.util.List;

/**
 * Stories of work that the types refuse to finish under the old release. Each entry of a tally
 * names the release that made it, so the expected entries also prove that the work was half done.
 * The stories of relays watch only the peer, since such work must go on without a call to wake it.
 */
final class WaitingWork {
  private static final String SETTLED = "settled with entry 0 by old, by new";

  private WaitingWork() {}

  private static Name peerOf(Story story, Name relay) {
    return story.createAbroad(new Name(relay.type(), relay.name() + "-peer"));
  }

  private static Name bankOf(Story story, Name debtor) {
    return story.createAbroad(new Name("tally", debtor.name() + "-bank"));
  }

  /** One message has arrived, one cannot, and another waits behind it. */
  static void messages(Story story, Name relay) {
    Name peer = peerOf(story, relay);
    story.send(story.write(relay, "sendAndAdd", "{\"id\":\"first\"}"));
    story.send(story.write(relay, "sendWaiting", "{\"id\":\"second\"}"));
    story.send(story.write(relay, "sendAndAdd", "{\"id\":\"third\"}"));
    story.await(peer.get("entries"), Answer.ofTexts(List.of("first by old")));
    story.expectEntries(peer, "first by old", "second by new", "third by new");
  }

  static void effect(Story story, Name relay) {
    Name peer = peerOf(story, relay);
    story.send(story.write(relay, "start", "{}"));
    story.expectEntries(peer, "effect by new");
  }

  static void alarms(Story story, Name relay) {
    story.send(story.write(relay, "wind", "{}"));
    story.expectEntries(peerOf(story, relay), "alarm soon by new");
    story.expect(
        ALWAYS,
        relay.get("alarms"),
        Answer.ofText("Optional.empty Optional[2200-01-01T00:00:00Z]"));
  }

  static void deadLetter(Story story, Name relay) {
    Name peer = peerOf(story, relay);
    story.keep(story.write(relay, "sendRefused", "{\"id\":\"letter\"}"));
    Call list = Call.of("GET", relay.adminPath() + "/dead-letters");
    story.await(list, Answer.of("{\"count\":1}"));
    story.keepRead(AT_FIRST, list);
    Call resend = Call.of("POST", list.path() + "/1/resend").withKey(Keys.timed());
    story.expect(ALWAYS, resend, Answer.of("{\"count\":0}"));
    story.expectEntries(peer, "letter by new");
  }

  /** A turn of the kind that the root names has paid its bank, and has then failed. */
  static void debt(
      Story story, Name debtor, String root, boolean rejects, boolean byClock, Release release) {
    Name bank = bankOf(story, debtor);
    String debt =
        "{\"debt\":{\"root\":\"%s\",\"rejects\":%s,\"byClock\":%s}}"
            .formatted(root, rejects, byClock);
    Call begin = story.write(debtor, "begin", debt);
    // Its independent call has no name, so a later release may hold the turn. It may not pay again.
    boolean mayBeHeld = byClock && release == Release.CHAINED_KEYS;
    if (!root.equals("client")) {
      story.keep(begin);
      awaitPayment(story, bank);
    } else if (mayBeHeld) {
      failAfterPaying(story, begin, bank);
      story.expect(ALWAYS, begin, Answer.of("null"), Answer.problem(504, "timeout"));
      story.expect(ONCE_NAMED, begin, Answer.of("null"));
    } else {
      failAfterPaying(story, begin, bank);
      story.expect(ALWAYS, begin, Answer.of("null"));
    }
    if (mayBeHeld) {
      story.expect(
          ALWAYS,
          debtor.get("entries"),
          Answer.ofTexts(List.of()),
          Answer.ofTexts(List.of(SETTLED)));
      story.expect(ONCE_NAMED, debtor.get("entries"), Answer.ofTexts(List.of(SETTLED)));
    } else {
      story.expectEntries(debtor, SETTLED);
    }
    story.keepRead(ALWAYS, bank.get("entries"));
  }

  static void raffle(Story story, Name raffle) {
    Name bank = bankOf(story, raffle);
    Call draw = story.write(raffle, "draw", "{}");
    failAfterPaying(story, draw, bank);
    story.expect(ALWAYS, draw, Answer.of("null"));
    story.expectEntries(raffle, SETTLED);
    story.keepRead(ALWAYS, bank.get("entries"));
  }

  /** A message, an effect, and an alarm that has paid, all in TypeScript. */
  static void basket(Story story, Name basket) {
    Name bank = bankOf(story, basket);
    story.keep(story.write(basket, "begin", "{}"));
    awaitPayment(story, bank);
    story.expectEntries(basket, "alarm with entry 0 by old, by new", "effect by new");
    story.expect(
        SOON,
        new Name("basket", basket.name() + "-peer").get("entries"),
        Answer.ofTexts(List.of("message by new")));
    story.keepRead(ALWAYS, bank.get("entries"));
  }

  private static void failAfterPaying(Story story, Call call, Name bank) {
    Patience.await(bank + " to be paid")
        .until(
            () -> {
              assertThat(story.edge().send(call).isRetryable()).as("%s", call).isTrue();
              return !story.send(bank.get("ids")).body().isEmpty();
            });
    awaitPayment(story, bank);
  }

  private static void awaitPayment(Story story, Name bank) {
    story.await(bank.get("eras"), Answer.ofTexts(List.of("old")));
  }
}
