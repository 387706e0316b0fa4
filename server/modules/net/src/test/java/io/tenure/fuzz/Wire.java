package io.tenure.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalServerChannel;
import java.io.ByteArrayOutputStream;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;

/** A connection with no network, whose every buffer is accounted for. */
public final class Wire {
  /** A buffer that grows may double, and may be copied once. */
  private static final int BYTES_HELD_PER_BYTE_SENT = 4;

  private static final int BYTES_HELD_ANYWAY = 64 << 10;

  public final EmbeddedChannel channel;

  private final UnpooledByteBufAllocator buffers = new UnpooledByteBufAllocator(false, true);
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();
  private long sentBytes;

  public Wire() {
    this(null);
  }

  /** The peer's address is null if it does not matter. */
  public Wire(SocketAddress peer) {
    // As on a real port, a server channel is its parent.
    channel =
        new EmbeddedChannel(new LocalServerChannel(), DefaultChannelId.newInstance(), true, false) {
          @Override
          protected SocketAddress remoteAddress0() {
            return peer == null ? super.remoteAddress0() : peer;
          }
        };
    channel.config().setAllocator(buffers);
    // How much a connection gets done in one turn must not depend on the machine.
    channel.freezeTime();
  }

  /** Memory must follow the bytes that have arrived, and not a length that they announce. */
  public void send(byte[] bytes) {
    if (channel.isOpen() && bytes.length > 0) {
      sentBytes += bytes.length;
      channel.writeInbound(buffers.heapBuffer(bytes.length).writeBytes(bytes));
      settle();
      assertThat(heldBytes()).isLessThan(BYTES_HELD_ANYWAY + BYTES_HELD_PER_BYTE_SENT * sentBytes);
    }
  }

  /** Runs what waits on the channel's loop, reads what was written, and throws what escaped. */
  public void settle() {
    channel.runPendingTasks();
    for (ByteBuf next = channel.readOutbound(); next != null; next = channel.readOutbound()) {
      received.writeBytes(ByteBufUtil.getBytes(next));
      next.release();
    }
    channel.checkException();
  }

  public byte[] received() {
    return received.toByteArray();
  }

  public void hangUp() {
    channel.close();
    settle();
    // What no handler takes, such as bytes sent ahead of an upgrade, a real channel drops itself.
    channel.releaseInbound();
    assertThat(heldBytes()).as("bytes in buffers that leaked").isZero();
  }

  /** Closes the connection, and says what its buffers held before Netty's cleanup began. */
  public long bytesHeldOnClosing() {
    var held = new AtomicLong(-1);
    channel.closeFuture().addListener(_ -> held.set(heldBytes()));
    channel.pipeline().firstContext().close();
    hangUp();
    return held.get();
  }

  private long heldBytes() {
    return buffers.metric().usedHeapMemory() + buffers.metric().usedDirectMemory();
  }
}
