package io.tenure.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.legacy.ProtoCommit;
import java.lang.management.ManagementFactory;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LargeMessagesTest {
  private static final ShardEntry STAMP = ShardEntry.newBuilder().setFormat(5).build();

  private final Random random = new Random(1);

  @Test
  void valuesHaveAllSizes_theBytesAreThoseOfTheUsualEncoding() {
    ProtoCommit.Builder commit = ProtoCommit.newBuilder();
    for (int bytes = 1; bytes < 2 << 20; bytes += 1 + bytes / 4) {
      commit.addEvents(noise(bytes)).addEvents(noise(bytes).concat(noise(1000)));
    }

    ByteString usual = STAMP.toByteString().concat(commit.build().toByteString());
    assertThat(LargeMessages.encode(STAMP, commit.build()).equals(usual)).isTrue();
  }

  @Test
  void valuesAreLarge_theyAreCopiedOnce_intoOneArray() {
    ProtoCommit commit =
        ProtoCommit.newBuilder().addEvents(noise(8 << 20)).addEvents(noise(8 << 20)).build();
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    ByteString encoded = LargeMessages.inOnePiece(LargeMessages.encode(STAMP, commit));

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - beforeBytes;
    assertThat(allocatedBytes).isLessThan(encoded.size() + encoded.size() / 4);
  }

  private ByteString noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
