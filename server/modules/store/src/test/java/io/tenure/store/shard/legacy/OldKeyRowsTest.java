package io.tenure.store.shard.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.MemoryTable;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.KeySurvey;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldKeyRowsTest {
  private final ManualLoop loop = new ManualLoop();
  private final MemoryTable table = new MemoryTable();

  @Test
  void unusualKeyFollowsManyOthers_aLaterAnswerFindsItAndANeighbourHasNone() {
    for (int i = 0; i < 30_000; i++) {
      table.put(Rows.keyMark("a/x", "0-" + i), new byte[Long.BYTES]);
    }
    table.put(Rows.keyMark("a/x", "FFFFFFFF-D9CB-469F-A165-70867728950E"), new byte[Long.BYTES]);
    table.commit(1);

    KeySurvey first = survey("a/x", KeySurvey.getDefaultInstance());

    assertThat(first.getHasUnusualSpellings()).isFalse();
    assertThat(survey("a/x", first))
        .isEqualTo(KeySurvey.newBuilder().setHasUnusualSpellings(true).build());
    assertThat(survey("a/w", first)).isEqualTo(KeySurvey.getDefaultInstance());
  }

  private KeySurvey survey(String object, KeySurvey soFar) {
    List<KeySurvey> answers = new ArrayList<>();
    Question question = Question.newBuilder().setObject(object).setSurveyKeys(soFar).build();
    new OldKeyRows(table, loop).answer(question, it -> answers.add(it.getKeySurvey()));
    loop.runFor(100);
    return answers.getFirst();
  }
}
