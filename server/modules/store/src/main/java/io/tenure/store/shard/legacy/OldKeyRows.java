package io.tenure.store.shard.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.legacy.OldKeys;
import io.tenure.loop.Loop;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Answer;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.KeySpellings;
import io.tenure.wire.KeySurvey;
import io.tenure.wire.Keys;
import io.tenure.wire.Question;
import io.tenure.wire.SameCall;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Answers a host's questions about an object's {@link OldKeys}. Only a snapshot can scan those
 * rows, and each snapshot costs the table a write, so questions that come together share one.
 */
public final class OldKeyRows {
  private static final long GATHERING_NANOS = Duration.ofMillis(20).toNanos();

  /** The table may drop the reads. Their hosts then ask again. */
  private static final long LONGEST_SNAPSHOT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MARKS_PER_ANSWER = 20_000;

  private record Asked(Question question, Consumer<Answer.Builder> reply) {}

  private final Table table;
  private final Loop loop;
  private List<Asked> waiting = new ArrayList<>();

  public OldKeyRows(Table table, Loop loop) {
    this.table = table;
    this.loop = loop;
  }

  /** The reply may come on any thread. */
  public void answer(Question question, Consumer<Answer.Builder> reply) {
    if (waiting.isEmpty()) {
      loop.after(GATHERING_NANOS, this::answerWaiting);
    }
    waiting.add(new Asked(question, reply));
  }

  private void answerWaiting() {
    List<Asked> all = waiting;
    waiting = new ArrayList<>();
    Snapshot rows = table.snapshot();
    loop.after(LONGEST_SNAPSHOT_NANOS, rows::close);
    table.readAside(
        () -> {
          try (rows) {
            all.forEach(it -> read(rows, it.question()).ifPresent(it.reply()));
          }
        });
  }

  /** Empty if the snapshot has been closed. */
  private Optional<Answer.Builder> read(Snapshot rows, Question question) {
    String object = question.getObject();
    return question.hasSurveyKeys()
        ? survey(rows, object, question.getSurveyKeys()).map(Answer.newBuilder()::setKeySurvey)
        : find(rows, object, question.getFindSameCall()).map(Answer.newBuilder()::setKey);
  }

  private Optional<KeySurvey> survey(Snapshot rows, String object, KeySurvey soFar) {
    byte[] marks = Rows.keyMark(object, "");
    KeySurvey.Builder survey = soFar.toBuilder().clearNext();
    MessageDigest sha256 = HashedKeys.newDigest();
    int[] left = {MARKS_PER_ANSWER};
    boolean wasOpen =
        rows.scanSlice(
            soFar.getNext().startsWith(ByteString.copyFrom(marks))
                ? soFar.getNext().toByteArray()
                : marks,
            // Hashed marks follow those that are spelled out.
            Rows.hashedMark(object, ByteString.EMPTY),
            (row, mark) -> {
              if (left[0]-- == 0) {
                survey.setNext(ByteString.copyFrom(row));
                return false;
              }
              var key = new String(row, marks.length, row.length - marks.length, UTF_8);
              if (!KeySpellings.usual(key).equals(key)) {
                survey.setHasUnusualSpellings(true);
              } else if (OldKeys.mayBeCallersHash(key) && mayBeFinal(object, key, mark, sha256)) {
                survey.setHasCallersHashes(true);
              }
              return !survey.getHasCallersHashes();
            },
            cut -> survey.setNext(ByteString.copyFrom(cut)));
    return wasOpen ? Optional.of(survey.build()) : Optional.empty();
  }

  /** Later formats spell out the mark of a record that may be replaced, and hash a final one's. */
  private boolean mayBeFinal(String object, String key, byte[] mark, MessageDigest sha256) {
    if (table.get(Rows.hashedMark(object, HashedKeys.hashOf(key, sha256))) != null) {
      return false;
    }
    byte[] result = table.get(Rows.markedKeyResult(ByteBuffer.wrap(mark).getLong(), object, key));
    return result == null || !leavesKeyFree(Records.parse(KeyRecord.parser(), result));
  }

  private static Optional<FoundKey> find(Snapshot rows, String object, SameCall call) {
    FoundKey.Builder found = FoundKey.newBuilder();
    boolean wasOpen =
        rows.scan(
            Rows.firstKeyResultAt(call.getKeyMillis()),
            (row, result) -> {
              if (!ByteString.copyFrom(row)
                  .startsWith(ByteString.copyFrom(Rows.firstKeyResultAt(call.getKeyMillis())))) {
                return false;
              }
              if (RowKey.of(row) instanceof RowKey.KeyResultRow filed
                  && filed.isOfTimedKey()
                  && filed.object().equals(object)) {
                KeyRecord record = Records.parse(KeyRecord.parser(), result);
                // The row of a key that was dated far ahead does not say which call it was.
                found.setExpired(
                    record.getFiledMillis() != 0
                        || (record.getFingerprint() == call.getFingerprint()
                            && !leavesKeyFree(record)));
              }
              return !found.getExpired();
            });
    return wasOpen ? Optional.of(found.build()) : Optional.empty();
  }

  private static boolean leavesKeyFree(KeyRecord record) {
    return Keys.leavesKeyFree(record.getStatus());
  }
}
