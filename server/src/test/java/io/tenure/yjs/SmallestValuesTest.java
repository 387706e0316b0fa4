package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class SmallestValuesTest {
  @Test
  void largestMessageHoldsOnlyBooleans_itHasNoMorePartsThanARoomTakes() {
    int count = Yjs.MAX_MESSAGE_BYTES - 100;
    ByteString booleans = ByteString.copyFromUtf8("x".repeat(count)); // 120 stands for true.
    Encoder update = new Encoder().number(1).number(1).number(1).number(0);
    update.oneByte(Content.VALUES);
    update.number(1).string("list").number(count).raw(booleans).number(0);

    int parts = 0;
    for (var splitter = new UpdateSplitter(update.finish()); splitter.hasNext(); splitter.next()) {
      parts++;
    }

    assertThat(parts).isBetween(1, StagedUpdates.MOST_PARTS);
  }
}
