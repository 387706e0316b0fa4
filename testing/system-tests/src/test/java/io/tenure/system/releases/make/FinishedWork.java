package io.tenure.system.releases.make;

import static io.tenure.system.releases.Step.When.ALWAYS;
import static io.tenure.system.releases.Step.When.AT_FIRST;
import static io.tenure.system.releases.Step.When.SOON;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.tenure.system.releases.Answer;
import io.tenure.system.releases.Release;
import io.tenure.system.releases.Step;
import io.tenure.system.releases.YjsRoom;
import io.tenure.testkit.Call;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import java.io.IOException;
import java.util.List;

/** Stories of state that is at rest. Most end with a write that only the new release gets. */
final class FinishedWork {
  private static final String ITEM =
      """
      {"id":"item %d","item":{"text":"é😀 \\"%1$d\\"","count":9007199254740993,"weight":1.5,"size":"LARGE",\
      "tags":["z","a"],"label":{"none":null,"list":[true,0.25,"é"]}}}""";
  private static final int PUTS = 5;

  private FinishedWork() {}

  static void shelf(Story story, Name shelf) {
    fill(story, shelf);
    carryOn(story, shelf);
  }

  /** Its rows do not fit into the object's lease, nor into one page. */
  static void largeShelf(Story story, Name shelf) {
    story.send(story.write(shelf, "fill", "{\"rows\":20,\"repeats\":10}"));
    story.keep(story.write(shelf, "fill", "{\"rows\":300,\"repeats\":900}"));
    shelf(story, shelf);
  }

  /** It leaves a forwarding record, and the results of its timed keys, in its first shard. */
  static void movedShelf(Story story, Name shelf) {
    fill(story, shelf);
    String home = story.nextRegion(story.home());
    story.send(story.move(shelf, home));
    story.expect(
        ALWAYS, Call.of("GET", shelf.adminPath()), Answer.of("{\"home\":\"" + home + "\"}"));
    carryOn(story, shelf);
  }

  static void shelfWithGeneratedName(Story story) {
    Answer name =
        story.send(Call.of("POST", "/v1/names").withKey(Keys.timed()).withHome(story.home()));
    shelf(story, new Name("shelf", name.body().get("name").asString()));
  }

  private static void fill(Story story, Name shelf) {
    Call put = null;
    for (int i = 1; i <= PUTS; i++) {
      put = story.write(shelf, "put", ITEM.formatted(i));
      story.keep(put);
    }
    story.expect(ALWAYS, put.withBody(ITEM.formatted(0)), Answer.problem(422, "key_reused"));
    story.keep(story.write(shelf, "remove", "{\"id\":\"item 2\"}"));
    story.keepRejection(story.write(shelf, "refuse", "{}"));
  }

  private static void carryOn(Story story, Name shelf) {
    story.keepRead(AT_FIRST, shelf.get("contents"));
    story.keepRead(ALWAYS, events(shelf, PUTS));
    Call later = story.write(shelf, "put", ITEM.formatted(1));
    story.expect(ALWAYS, later, Answer.ofText("event " + (PUTS + 1) + " by new"));
  }

  private static Call events(Name object, int last) {
    return Call.of(Step.EVENTS, object.path() + "?after=0").withBody(Integer.toString(last));
  }

  static void curio(Story story, Name curio) {
    story.keep(story.write(curio, "fill", "{}"));
    story.keep(story.write(curio, "fill", "{}"));
    story.keepRead(ALWAYS, curio.get("describe"));
    story.expect(ALWAYS, story.write(curio, "rewrite", "{}"), Answer.of("null"));
    story.keepRead(ALWAYS, curio.get("describe"));
  }

  static void deletedAndListed(Story story, Name kept) {
    var deleted = new Name(kept.type(), kept.name() + "-deleted");
    story.keep(story.write(kept, "fill", "{}"));
    story.keep(story.write(deleted, "fill", "{}"));
    story.keep(story.write(deleted, "delete", "{}"));
    story.expect(ALWAYS, deleted.get("describe"), Answer.ofText("null {}"));
    story.expect(
        ALWAYS,
        Call.of("GET", "/v1/admin/objects/curio?prefix=" + kept.name()),
        Answer.of("{\"names\":[\"" + kept.name() + "\"]}"));
  }

  /** Two callers use the same keys, and each has results of its own. */
  static void keysOfCallers(Story story, Name tally, List<String> tokens) {
    for (String key : new String[] {Keys.timed(), Keys.opaque()}) {
      Call add = story.write(tally, "add", "{\"id\":\"same\"}").withKey(key);
      tokens.forEach(token -> story.keep(add.withHeader("Authorization", "Bearer " + token)));
    }
    assertThat(story.send(tally.get("ids")).body()).hasSize(4);
    story.keepRead(ALWAYS, tally.get("entries"));
  }

  /** Its sockets are still open when the cluster ends, but for one that it has closed itself. */
  static void lounge(Story story, Name lounge) {
    for (int i = 0; i < 3; i++) {
      story.edge().open(lounge).nextInFeed();
    }
    story.await(lounge.get("describe"), Answer.ofText("3 present, 0 closed"));
    story.keep(story.write(lounge, "closeOne", "{}"));
    story.await(lounge.get("describe"), Answer.ofText("2 present, 1 closed"));
    story.expect(SOON, lounge.get("describe"), Answer.ofText("0 present, 1 closed"));
  }

  /** One author writes so many pieces in each of four updates, and deletes every other piece. */
  static void yjs(Story story, String room, int pieces) throws IOException, InterruptedException {
    String path = "/yjs/" + room;
    for (int update = 0; update < 4; update++) {
      YjsRoom.upload(story.edge(), path, yjsUpdate(update * pieces, pieces));
    }
    Call download = Call.of(Step.YJS, path);
    assertThat(story.send(download).body().get("pieces").asInt()).isEqualTo(2 * pieces);
    story.keepRead(ALWAYS, download);
  }

  /** Each piece goes in front of the one before it, in the text called "text". */
  private static ByteString yjsUpdate(int first, int pieces) throws IOException {
    int author = 7;
    int length = "<kept 00000>".length();
    int string = 4;
    int hasRightOrigin = 0x40;
    var update = ByteString.newOutput();
    var out = CodedOutputStream.newInstance(update);
    numbers(out, 1, pieces, author, first * length);
    for (int piece = first; piece < first + pieces; piece++) {
      if (piece == 0) {
        numbers(out, string, 1);
        out.writeStringNoTag("text");
      } else {
        numbers(out, string | hasRightOrigin, author, (piece - 1) * length);
      }
      out.writeStringNoTag("<%s %05d>".formatted(piece % 2 == 0 ? "kept" : "gone", piece));
    }
    numbers(out, 1, author, pieces / 2);
    for (int piece = first + 1; piece < first + pieces; piece += 2) {
      numbers(out, piece * length, length);
    }
    out.flush();
    return update.toByteString();
  }

  private static void numbers(CodedOutputStream out, int... numbers) throws IOException {
    for (int number : numbers) {
      out.writeUInt32NoTag(number);
    }
  }

  static void library(Story story, Name library) {
    story.keep(story.write(library, "add", "{\"books\":90}"));
    story.keep(story.write(library, "weed", "{}"));
    story.keep(story.write(library, "add", "{\"books\":8}"));
    story.keepRead(AT_FIRST, library.get("digest"));
    story.expect(ALWAYS, story.write(library, "add", "{\"books\":30}"), Answer.of("98"));
  }

  static void basket(Story story, Name basket) {
    for (int i = 1; i <= 3; i++) {
      story.keep(story.write(basket, "put", "{\"name\":\"é😀 %d\",\"seeds\":%1$d}".formatted(i)));
    }
    story.keepRead(AT_FIRST, basket.get("describe"));
    story.keepRead(ALWAYS, events(basket, 3));
    Call later = story.write(basket, "put", "{\"name\":\"é😀 1\",\"seeds\":9}");
    story.expect(ALWAYS, later, Answer.ofText("event 4 by new"));
  }

  /** The changelog says that a stranger's key from before format 4 is refused, and not applied. */
  static void webhook(Story story, Name webhook, Release release) {
    story.send(story.write(webhook, "create", "{}"));
    for (String key : new String[] {Keys.timed(), Keys.opaque()}) {
      Call delivery =
          Call.of("POST", "/v1/http/webhook/" + webhook.name() + "/hook")
              .withBody("paid")
              .withKey(key);
      Answer first = story.send(delivery);
      if (release.has(Release.CHAINED_KEYS)) {
        story.expect(ALWAYS, delivery, first);
      } else {
        story.expect(ALWAYS, delivery, first, Answer.problem(422, "key_expired"));
      }
    }
    story.keepRead(ALWAYS, webhook.get("entries"));
  }
}
