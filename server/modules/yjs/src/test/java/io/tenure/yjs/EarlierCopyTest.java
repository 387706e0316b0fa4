package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.MemoryState;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.StateKeys;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** A room with ten letters has been set back, and an earlier copy has deleted five of them. */
class EarlierCopyTest {
  private static final ByteString EARLIER_COPY = Updates.typing(1, 0, 10, 5);

  private final ObjectType type = new YjsType();
  private final ObjectType.Instance room = type.newInstance("yjs/x");
  private final MemoryState state = new MemoryState();

  EarlierCopyTest() {
    var _ = send("edit", Updates.typing(1, 0, 10, 0));
    type.rowsLeftByDeletion(state).forEach(state::put);
    long skipped = state.emit(ByteString.EMPTY);
    state.put(
        StateKeys.RESTORE_HEAD,
        RestoreHead.newBuilder().setReplacedAtEvent(skipped).build().toByteString());
  }

  @Test
  void theCopyComesWhole_orAsASketch_itIsRefused() {
    var sketch = new CopySketch(EARLIER_COPY);
    assertThat(sketch.readOn()).isFalse();

    assertThat(send("edit", EARLIER_COPY)).isInstanceOf(Outcome.Rejected.class);
    assertThat(send("restore", EARLIER_COPY)).isInstanceOf(Outcome.Rejected.class);
    assertThat(send("lacks", sketch.finish())).isInstanceOf(Outcome.Rejected.class);
  }

  @Test
  void aCopyOfTheRestoredDocumentHasTheSameDeletions_itIsSaved() {
    var copy = new MergedUpdates();
    copy.add(EARLIER_COPY);
    copy.add(new RestoreMark(state.lastEvent()).update());

    assertThat(send("restore", copy.since(new StateVector()))).isInstanceOf(Outcome.Returned.class);
  }

  /** Expected to fail: see journal/bugs/earlier-yjs-copy-deletes-restored-text.md. */
  @Test
  void theCopyIsLoadedAfterTheDocument_itsDeletionsAreRefused_expectedToFail() {
    Outcome outcome = send("edit", Updates.typing(1, 0, 0, 5));

    assertThat(outcome).as("the bug still shows").isInstanceOf(Outcome.Returned.class);
  }

  private Outcome send(String method, ByteString update) {
    String json =
        "{\"update\":\"%s\"}".formatted(Base64.getEncoder().encodeToString(update.toByteArray()));
    return room.run(method, new Arguments(ByteString.copyFromUtf8(json), false), state);
  }
}
