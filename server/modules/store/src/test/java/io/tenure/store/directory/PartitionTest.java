package io.tenure.store.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.DirectoryEntry;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionTest {
  private static final int SHARD = 7;

  private final ManualLoop loop = new ManualLoop();
  private final List<ByteString> proposed = new ArrayList<>();
  private final List<Message> sent = new ArrayList<>();
  private final Partition partition =
      new Partition(
          new Machine.Parts(
              1, "store", new MemoryTable(), proposed::add, loop, (_, it) -> sent.add(it)),
          group -> group == SHARD);

  @Test
  void aHomeIsNoShardOrANameIsTooLong_nothingIsLogged() {
    partition.leaderChanged("store", 1);

    create("counter/x", SHARD + 1);
    create("x".repeat(70_000), SHARD);
    assertThat(proposed).isEmpty();

    create("counter/x", SHARD);
    assertThat(proposed).hasSize(1);
  }

  @Test
  void aNameIsAskedAboutWhileItsHomeIsInTheLog_thatEntryAnswersBoth() {
    partition.leaderChanged("store", 1);
    create("counter/x", SHARD);
    confirm("counter/x");

    assertThat(proposed).hasSize(1);
    partition.apply(1, proposed.getFirst());
    assertThat(sent).extracting(it -> ((Answer) it).getHome()).containsExactly(SHARD, SHARD);
  }

  /** Only an entry that follows the question could confirm a miss. */
  @Test
  void thatEntryIsDropped_bothAreDeclined() {
    partition.leaderChanged("store", 1);
    create("counter/x", SHARD);
    create("counter/y", SHARD);
    confirm("counter/x");

    partition.apply(1, proposed.getLast());

    assertThat(sent)
        .extracting(it -> ((Answer) it).hasDeclined())
        .containsExactly(true, true, false);
  }

  @Test
  void thatEntryIsDroppedAndNoOtherNameComes_aRepeatedQuestionBringsThatToLight() {
    partition.leaderChanged("store", 1);
    create("counter/x", SHARD);
    loop.runFor(1000);

    create("counter/x", SHARD);

    assertThat(proposed).hasSize(2);
    partition.apply(1, proposed.getLast());
    assertThat(sent).hasSize(2).allMatch(it -> ((Answer) it).hasDeclined());
  }

  @Test
  void aHomeWasLookedUpAndThenMoves_theNextLookupHasTheNewOne() {
    Question.Builder find = Question.newBuilder().setObject("counter/x");
    find.setFindHome(Question.Plain.getDefaultInstance());
    for (int move = 0; move < 2; move++) {
      DirectoryEntry.Builder entry = DirectoryEntry.newBuilder();
      entry.addHomesBuilder().setObject("counter/x").setShard(SHARD + move).setMove(move);
      partition.apply(move + 1, entry.build().toByteString());
      partition.receive(Address.host("host"), find.build());
      loop.runFor(20);
    }

    assertThat(sent).extracting(it -> ((Answer) it).getHome()).containsExactly(SHARD, SHARD + 1);
  }

  private void confirm(String object) {
    Question.Builder question = Question.newBuilder().setObject(object);
    question.setConfirmHome(Question.Plain.getDefaultInstance());
    partition.receive(Address.host("host"), question.build());
    loop.runFor(20);
  }

  private void create(String object, int shard) {
    Question question = Question.newBuilder().setObject(object).setCreateHome(shard).build();
    partition.receive(Address.edgeLane("edge", 0), question);
    loop.runFor(20);
  }
}
