package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SmallestValuesTest {
  @Test
  void largestMessageHoldsOnlyBooleans_itHasNoMorePartsThanARoomTakes() {
    ByteString update = booleans(Yjs.MAX_MESSAGE_BYTES - 100);

    int parts = 0;
    for (var splitter = new UpdateSplitter(update); splitter.hasNext(); splitter.next()) {
      parts++;
    }

    assertThat(parts).isBetween(1, StagedUpdates.MOST_PARTS);
  }

  @Test
  void arrayWasStoredInPieces_aClientGetsItAsOneStruct() {
    ByteString update = booleans(100_000);
    List<ByteString> parts = new ArrayList<>();
    for (var splitter = new UpdateSplitter(update); splitter.hasNext(); ) {
      parts.add(splitter.next());
    }

    var pages = new JoinedPages();
    parts.reversed().forEach(pages::add);

    assertThat(pages.finish(parts.getFirst()).toByteArray()).isEqualTo(update.toByteArray());
  }

  private static ByteString booleans(int count) {
    ByteString values = ByteString.copyFromUtf8("x".repeat(count)); // 120 stands for true.
    Encoder update = new Encoder().number(1).number(1).number(1).number(0).oneByte(Content.VALUES);
    return update.number(1).string("list").number(count).raw(values).number(0).finish();
  }
}
