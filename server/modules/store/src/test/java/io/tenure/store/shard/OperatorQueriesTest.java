package io.tenure.store.shard;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.legacy.ProtoCommit;
import io.tenure.wire.Answer;
import io.tenure.wire.Command;
import io.tenure.wire.Entry;
import io.tenure.wire.ListNames;
import io.tenure.wire.Load;
import io.tenure.wire.MoveCommand;
import io.tenure.wire.MoveRecord;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.Question;
import io.tenure.wire.StateKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Questions from somebody who holds no lease, and so can name no index of the log. */
class OperatorQueriesTest {
  private static final String OBJECT = "board/x";

  private final LoneShard shard = new LoneShard(Duration.ofHours(1));

  OperatorQueriesTest() {
    shard.openTenancy(0);
    Entry.Builder row =
        Entry.newBuilder().setKey(StateKeys.LAZY).setValue(copyFromUtf8("v".repeat(10_000)));
    shard.write(OBJECT, ProtoCommit.newBuilder().addWrites(row));
  }

  static Stream<Question.Builder> questions() {
    return Stream.of(
        state(),
        Question.newBuilder().setObject(OBJECT).setDescribe(Question.Plain.getDefaultInstance()),
        Question.newBuilder().setListNames(ListNames.newBuilder().setLimit(10)));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void leaderCannotCommit_itGivesNoAnswerUntilItCan(Question.Builder question) {
    shard.isCutOff = true;
    shard.put(question);
    shard.pass(Duration.ofSeconds(1));
    assertThat(shard.answers()).isEmpty();

    shard.isCutOff = false;
    shard.pass(Duration.ofMillis(5));
    assertThat(shard.answers()).singleElement().matches(answer -> !answer.hasDeclined());
  }

  @Test
  void hostNamesAnIndex_itsLoadNeedsNoLogEntry() {
    shard.isCutOff = true;

    assertThat(shard.ask(state().setMinIndex(1)).getPage().getEntriesList()).hasSize(1);
  }

  @Test
  void objectLeavesBeforeItsRowsAreRead_theAnswerLeadsToItsNewShard() {
    List<Runnable> reads = new ArrayList<>();
    shard.table.readAsideOn(reads::add);
    shard.put(state());
    shard.pass(Duration.ofMillis(5));

    shard.log(
        move(MoveCommand.newBuilder().setRequest(MoveRequest.newBuilder().setToShard(7))),
        step(MoveRecord.Step.FROZEN),
        step(MoveRecord.Step.MOVED));
    List.copyOf(reads).forEach(Runnable::run);
    shard.pass(Duration.ofMillis(5));

    Answer answer = shard.answers().getFirst();
    assertThat(answer.getPage().getMovedTo()).isEqualTo(7);
  }

  private static Command step(MoveRecord.Step step) {
    var record = MoveRecord.newBuilder().setObject(OBJECT).setMove(1).setStep(step);
    return move(MoveCommand.newBuilder().setStep(record));
  }

  private static Command move(MoveCommand.Builder command) {
    return Command.newBuilder().setMove(command.setObject(OBJECT)).build();
  }

  private static Question.Builder state() {
    Load.Builder load =
        Load.newBuilder().setFrom(StateKeys.LAZY).setTo(StateKeys.LASTING).setLimit(10);
    return Question.newBuilder().setObject(OBJECT).setLoad(load);
  }
}
