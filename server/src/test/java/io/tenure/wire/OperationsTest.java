package io.tenure.wire;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import io.tenure.wire.Operations.Step;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationsTest {
  private static final ByteString ONE = copyFromUtf8("1");

  private final Operations.Builder operations = new Operations.Builder(0);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "01900000-0000-7abc-8def-0123456789ab",
        "01900000-0000-7abc-8def-0123456789aB",
        "01900000-0000-4abc-8def-0123456789ab",
        "clé 🔑",
        ""
      })
  void aKeyHasAnyForm_itsRecordComesBackAsItWas(String key) {
    KeyRecord usual =
        KeyRecord.newBuilder()
            .setKey(key)
            .setFingerprint(-1)
            .setStatus(Status.REJECTED)
            .setValue(ONE)
            .setRecordedMillis(1L << 40)
            .build();
    for (KeyRecord record : List.of(usual, usual.toBuilder().setIsUnfinished(true).build())) {
      Commit commit = Commit.parse(Commit.newBuilder().setKey(record).build().toByteString());

      assertThat(commit.key().toRecord()).isEqualTo(record);
      assertThat(commit.key().millis()).isEqualTo(Keys.timeOf(key));
      assertThat(commit.rare().hasRestOfKey()).isEqualTo(record.getIsUnfinished());
    }
  }

  @Test
  void aCommitIsLeftUnfinished_theBatchHasOnlyTheOthers() {
    Commit first = operations.endCommit(operations.beginCommit("a/é").put(ONE, ONE));
    operations.beginCommit("a/dropped").put(ONE, ONE);
    Commit.Builder large = operations.beginCommit("a/b").emit(ByteString.copyFrom(new byte[9999]));
    operations.endCommit(large.delete(ONE));

    List<Step> steps = checked(operations.build());

    assertThat(steps).map(Step::object).containsExactly("a/é", "a/b");
    assertThat(steps.getFirst().commit()).isEqualTo(first);
    assertThat(steps.getLast().commit().copyOfWrites())
        .containsExactly(Entry.newBuilder().setKey(ONE).build());
  }

  @Test
  void anOperationIsCutShort_itIsRefused() {
    operations.endCommit(operations.beginCommit("a/b").put(ONE, ONE).emit(ONE));
    ByteString whole = operations.build();

    for (int bytes = 1; bytes < whole.size(); bytes++) {
      ByteString cut = whole.substring(0, bytes);
      assertThatThrownBy(() -> checked(cut)).isInstanceOf(UnreadableRecordException.class);
    }
  }

  @Test
  void aCommitHasAsManyWritesAsATurnMayMake_itIsTaken() {
    addCommitOf(Limits.WRITTEN_BYTES / Limits.WRITE_OVERHEAD_BYTES);

    assertThat(checked(operations.build())).hasSize(1);
  }

  @Test
  void aCommitHasMillionsOfWrites_itIsRefused() {
    addCommitOf(3_000_000);

    assertThatThrownBy(() -> checked(operations.build())).hasMessageContaining("too many fields");
  }

  @Test
  void manyCommitsEachHaveThousandsOfEmptyMessages_theyAreNotDecoded() {
    Commit.Builder commit = Commit.newBuilder();
    commit.rare().addAllClears(Collections.nCopies(3000, KeyRange.getDefaultInstance()));
    Collections.nCopies(1000, commit.build()).forEach(it -> operations.add("a/b", it));

    assertThatThrownBy(() -> checked(operations.build())).hasMessageContaining("too many fields");
  }

  private void addCommitOf(int writes) {
    Commit.Builder commit = operations.beginCommit("a/b");
    for (int i = 0; i < writes; i++) {
      commit.put(ONE, ONE);
    }
    operations.endCommit(commit);
  }

  private static List<Step> checked(ByteString encoded) {
    return Operations.checked(Batch.newBuilder().setOperations(encoded).build(), 1000);
  }
}
