package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Whether the results mean the same to Yjs itself is for the system tests to say. */
class MergedUpdatesTest {
  /** Yjs 13 wrote this, after 45 edits of text, formats, embeds, XML, a map and an array. */
  private static final ByteString REAL =
      ByteString.copyFrom(
          Base64.getMimeDecoder()
              .decode(
                  """
                  AUCsAgAHAQN4bWwDAXAoAKwCAAJpZAF3ATMHAKwCAAYEAKwCAgV3b3JkcwQBBHRleHQBaISsAggF
                  ZWxsbyBHrAIAAwFwKACsAg4CaWQBdwEzBwCsAg4GBACsAhAFd29yZHOFrAINC3siaW1hZ2UiOjd9
                  h6wCAAMBcCgArAIXAmlkAXcBOAcArAIXBgQArAIZBXdvcmRzxKwCDawCFgJoZcSsAiCsAhYBbMSs
                  AiGsAhYBbMSsAiKsAhYBb8SsAiOsAhYBIMSsAg2sAh8DcGFzxKwCJ6wCHwd0ZWQg77+9xKwCLKwC
                  HwTvv70gxKwCLqwCHwJ0ZcSsAjCsAh8BeMSsAjGsAh8BdMWsAiesAigLeyJpbWFnZSI6NX0jAQNt
                  YXAEa2V5MAIBAsasAiCsAiEFc2hhZGUJMTczNjkwNzI2xqwCIqwCIwVzaGFkZQRudWxsxKwCIawC
                  Igjwn5iA8J+YgMSsAiSsAhYCcGHErAI8rAIWAnN0xKwCPqwCFgplZCDwn5iAIHRlxKwCRqwCFgJ4
                  dMWsAiesAjMLeyJpbWFnZSI6NH3ErAJGrAJHA3Bhc8SsAkysAkcCdGXErAJOrAJHAWTErAJPrAJH
                  ASDErAJQrAJHBfCfmIAgxKwCU6wCRwR0ZXh0xqwCLqwCLwVzaGFkZQk0OTg4MTEzODbGrAIwrAIx
                  BXNoYWRlBG51bGzGrAI8rAI9BXNoYWRlCTE1NjEzMzQzNsasAj6sAj8Fc2hhZGUEbnVsbMWsAjKs
                  Ah8LeyJpbWFnZSI6Mn3HrAIOrAIAAwFwKACsAl0CaWQBdwExBwCsAl0GBACsAl8Fd29yZHPGrAJO
                  rAJPBXNoYWRlCjEwNjM1OTYzNTHGrAJQrAJRBXNoYWRlBG51bGyHrAIXAwFwKACsAmcCaWQBdwE4
                  BwCsAmcGBACsAmkFd29yZHPErAIjrAIkCPCfmIDwn5iAxawCIKwCNQt7ImltYWdlIjo4fScBA21h
                  cARrZXkyAgQArAJ0BWlubmVyxKwCTKwCTQjwn5iA8J+YgMSsAnKsAiQGYcOx6KqeCAEFYXJyYXkD
                  fUd9R34BrAIECQUtAjIBUAQ=
                  """));

  @Test
  void realUpdateIsRead_itIsWrittenBackByteForByteAndIsNewsOnlyOnce() {
    var merged = new MergedUpdates();

    assertThat(merged.add(REAL)).isTrue();
    assertThat(merged.add(REAL)).isFalse();
    assertThat(merged.since(new StateVector())).isEqualTo(REAL);
  }

  @Test
  void keystrokesArriveOutOfOrder_theStateStopsAtTheGapUntilItIsFilled() {
    var merged = new MergedUpdates();
    merged.add(typed(0, "a"));
    merged.add(typed(2, "c"));
    var outline = new MergedUpdates();
    outline.add(merged.outline());
    assertThat(outline.state().clockOf(7)).isOne();

    merged.add(typed(1, "bXd"));

    assertThat(merged.state().clockOf(7)).isEqualTo(4);
    assertThat(merged.compactedStructs(1_000)).containsExactly(typed(0, "abcd"));
  }

  @Test
  void somebodyInsertedBetweenTwoKeystrokes_theyAreNotJoined() {
    var others = new Struct.Id(9, 0);
    var beforeTheirs =
        new Struct(
            new Struct.Id(7, 1),
            new Struct.Id(7, 0),
            others,
            ByteString.EMPTY,
            false,
            new Content.Text("b"));
    var merged = new MergedUpdates();
    merged.add(typed(0, "a"));
    merged.add(updateOf(beforeTheirs));
    var compacted = new ArrayList<Struct>();

    UpdateReader.read(merged.compactedStructs(1_000).getFirst(), compacted::add, _ -> {});

    assertThat(compacted).hasSize(2).endsWith(beforeTheirs);
  }

  @Test
  void structRefersToItsOwnFuture_itIsRefused() {
    var id = new Struct.Id(7, 3);
    var struct = new Struct(id, id, null, ByteString.EMPTY, false, new Content.Text("a"));

    assertThatThrownBy(() -> new MergedUpdates().add(updateOf(struct)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void bytesAreDamaged_theyAreRefusedOrElseSurviveEveryOperation() {
    var random = new Random(1);
    int accepted = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] damaged = REAL.toByteArray();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(256);
      }
      var merged = new MergedUpdates();
      try {
        var _ = MergedUpdates.check(ByteString.copyFrom(damaged));
      } catch (MalformedException _) {
        continue;
      }
      accepted++;
      merged.add(ByteString.copyFrom(damaged));
      var parts = new UpdateWriter(100);
      UpdateReader.read(ByteString.copyFrom(damaged), parts::add, parts::add);
      parts.finish().forEach(part -> assertThat(merged.add(part)).isFalse());
      merged.add(REAL);
      var again = new MergedUpdates();
      again.addDeletionsOf(merged.outline());
      merged.compactedStructs(100).forEach(again::add);
      assertThat(again.outline()).isEqualTo(merged.outline());
    }
    assertThat(accepted).isGreaterThan(1_000);
  }

  @Test
  void pagesOverlapAndAreOutOfOrder_theyAreJoinedWithEachClockOnceAndTheLastDeletions() {
    var pages = new JoinedPages();
    pages.add(Updates.typing(7, 20, 10, 1));
    pages.add(Updates.typing(7, 50, 10, 1));
    pages.add(Updates.typing(9, 0, 3, 0));

    ByteString joined = pages.finish(Updates.typing(7, 0, 40, 2));

    assertThat(Updates.describe(joined)).isEqualTo("9:0-3 7:0-40 7:50-60 -7:0-2");
  }

  @Test
  void structHasVeryManyValues_itIsReadAsSlicesOfItself() {
    Content values = nulls(5_000);
    var whole =
        new Struct(new Struct.Id(7, 0), null, new Struct.Id(9, 0), ByteString.EMPTY, false, values);
    var read = new ArrayList<Struct>();

    UpdateReader.read(updateOf(whole), read::add, _ -> {});

    assertThat(read).containsExactly(whole.slice(0, 4_096), whole.slice(4_096, 5_000));
  }

  /** A run of structs is read again from its update, and may start within a struct of values. */
  @Test
  void partsOfAnUpdateWereKnownBefore_everyClockIsGivenOnceWithItsOwnContent() {
    var random = new Random(1);
    var out = new UpdateWriter(Long.MAX_VALUE);
    UpdateReader.read(REAL, out::add, _ -> {});
    var numbers = new Encoder();
    random.ints(9_000, 0, 64).forEach(number -> numbers.oneByte(125).oneByte(number));
    Content values = Content.readValues(Content.VALUES, 9_000, new Decoder(numbers.finish()));
    var array =
        new Struct(new Struct.Id(7, 0), new Struct.Id(9, 0), null, ByteString.EMPTY, false, values);
    out.add(array);
    out.add(array.followedBy(new Content.Text("end")));
    ByteString whole = out.finish().getFirst();
    List<Struct> elements = elementsOf(whole);
    List<Struct> undamaged =
        elements.stream().filter(it -> !(it.content() instanceof Content.Text)).toList();
    for (int round = 0; round < 20; round++) {
      var merged = new MergedUpdates();
      for (int known = 0; known < round; known++) {
        int among = random.nextBoolean() ? 30 : undamaged.size();
        merged.add(updateOf(undamaged.get(random.nextInt(among))));
      }

      merged.add(whole);

      assertThat(elementsOf(merged.since(new StateVector()))).isEqualTo(elements);
    }
  }

  /** One struct for each clock. This damages a text that has a surrogate pair. */
  private static List<Struct> elementsOf(ByteString update) {
    List<Struct> elements = new ArrayList<>();
    UpdateReader.read(
        update,
        struct -> {
          for (long clock = struct.start(); clock < struct.end(); clock++) {
            elements.add(struct.slice(clock, clock + 1));
          }
        },
        _ -> {});
    return elements;
  }

  @Test
  void arrayHasVeryManyTinyValues_noPartHoldsMoreThanATurnCanAfford() {
    Content values = nulls(200_000);
    var array =
        new Struct(new Struct.Id(7, 0), new Struct.Id(9, 0), null, ByteString.EMPTY, false, values);

    for (var parts = new UpdateSplitter(updateOf(array)); parts.hasNext(); ) {
      assertThat(parts.next().size()).isLessThan(20_000);
    }
  }

  private static Content nulls(int count) {
    var encoded = new Decoder(ByteString.copyFromUtf8("~".repeat(count)));
    return Content.readValues(Content.VALUES, count, encoded);
  }

  /** Client 7 types at the end of the text "t". */
  private static ByteString typed(long clock, String text) {
    Struct.Id left = clock == 0 ? null : new Struct.Id(7, clock - 1);
    ByteString parent =
        clock == 0 ? new Encoder().number(1).string("t").finish() : ByteString.EMPTY;
    return updateOf(
        new Struct(new Struct.Id(7, clock), left, null, parent, false, new Content.Text(text)));
  }

  private static ByteString updateOf(Struct struct) {
    var out = new UpdateWriter(Long.MAX_VALUE);
    out.add(struct);
    return out.finish().getFirst();
  }
}
