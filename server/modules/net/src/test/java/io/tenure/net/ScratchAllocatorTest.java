package io.tenure.net;

import static io.tenure.net.ScratchAllocator.MISSES_BEFORE_REPLACING;
import static io.tenure.net.ScratchAllocator.SCRATCH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScratchAllocatorTest {
  private final UnpooledByteBufAllocator pool = new UnpooledByteBufAllocator(true, true);
  private final ScratchAllocator buffers = new ScratchAllocator(pool);

  @Test
  void aBufferThatWasReleased_isGivenOutAgainEmpty() {
    ByteBuf first = buffers.ioBuffer(100).writeLong(1);
    first.release();

    assertThat(buffers.ioBuffer(200)).isSameAs(first).matches(it -> !it.isReadable());
  }

  @Test
  void nettysCopyOfAFramesPayload_takesNoBytesOfTheNextFrame() {
    ByteBuf frames = Unpooled.wrappedBuffer(new byte[2 * SCRATCH_BYTES]);

    for (int bytes : new int[] {10, 3000, 20}) {
      ByteBuf payload = ByteBufUtil.readBytes(ScratchAllocator.INSTANCE, frames, bytes);
      assertThat(payload.readableBytes()).isEqualTo(bytes);
      payload.release();
    }
  }

  @Test
  void aSliceThatIsKept_isNeverOverwritten_andFreesItsBufferInTheEnd() {
    ByteBuf whole = buffers.ioBuffer(100).writeLong(-1);
    ByteBuf slice = whole.retainedSlice();
    whole.release();

    for (int i = 0; i < 3 * MISSES_BEFORE_REPLACING; i++) {
      buffers.ioBuffer(100).writeLong(i).release();
    }

    assertThat(slice.readLong()).isEqualTo(-1);
    slice.release();
    assertThat(pool.metric().usedDirectMemory()).isEqualTo(100);
  }

  @Test
  void manySmallBuffersThatAreKept_takeLittleMoreThanTheyAskedFor() {
    List<ByteBuf> kept = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      kept.add(buffers.ioBuffer(200));
    }

    assertThat(pool.metric().usedDirectMemory()).isLessThan(2 * 200 * 1000);
    kept.forEach(ByteBuf::release);
  }

  @Test
  void aBufferThatHasGrown_isNotKept() {
    buffers.ioBuffer(100).writeZero(1 << 20).release();
    buffers.ioBuffer(100).release();

    assertThat(pool.metric().usedDirectMemory()).isEqualTo(100);
  }
}
