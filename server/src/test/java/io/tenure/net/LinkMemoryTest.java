package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.tenure.runtime.Limits;
import io.tenure.wire.Answer;
import io.tenure.wire.Entry;
import io.tenure.wire.Page;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a peer or a stranger can make a node hold through its link port. */
class LinkMemoryTest {
  @Test
  void aFrameHasMillionsOfEmptyMessages_itIsNotDecoded() {
    Answer bomb = pageOf(3_000_000, Entry.getDefaultInstance());

    assertThatThrownBy(() -> sendAndRead(bomb)).isInstanceOf(CorruptedFrameException.class);
  }

  @Test
  void aFrameHasAsManyRowsAsATurnMayWrite_itIsDecoded() {
    ByteString one = ByteString.copyFromUtf8("1");
    int writes = Limits.WRITTEN_BYTES / Limits.WRITE_OVERHEAD_BYTES;
    Answer largest = pageOf(writes, Entry.newBuilder().setKey(one).setValue(one).build());

    assertThat(sendAndRead(largest).getSerializedSize()).isEqualTo(largest.getSerializedSize());
  }

  @Test
  void oneAddressFloodsThePort_onlyItsOwnOldestHandshakesAreClosed() {
    var pending = new PendingHandshakes(4);
    Channel greeted = from("127.0.0.2");
    pending.add(greeted);
    pending.remove(greeted);
    Channel slow = from("127.0.0.1");
    pending.add(slow);
    List<Channel> flood = Stream.generate(() -> from("127.0.0.2")).limit(10).toList();

    flood.forEach(pending::add);

    assertThat(List.of(greeted, slow)).allMatch(Channel::isOpen);
    assertThat(flood).filteredOn(Channel::isOpen).isEqualTo(flood.subList(7, 10));
  }

  private static Channel from(String address) {
    return new EmbeddedChannel(DefaultChannelId.newInstance()) {
      @Override
      protected SocketAddress remoteAddress0() {
        return new InetSocketAddress(address, 1);
      }
    };
  }

  private static Answer pageOf(int rows, Entry row) {
    Page.Builder page = Page.newBuilder().addAllEntries(Collections.nCopies(rows, row));
    return Answer.newBuilder().setPage(page).build();
  }

  private static Message sendAndRead(Message message) {
    ByteBuf bytes = Unpooled.buffer();
    Frame.of(message).writeTo(bytes);
    return Frame.readFrom(bytes, Frame.MAX_BODY_BYTES).message();
  }
}
