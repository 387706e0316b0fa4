package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import io.tenure.wire.Call;
import io.tenure.wire.Events;
import io.tenure.wire.FrameKinds;
import io.tenure.wire.Ping;
import io.tenure.wire.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
  private static final Call CALL = Call.newBuilder().setId(1).setObject("a/b").build();
  private static final Reply REPLY = Reply.newBuilder().setId(2).build();
  private static final Events EVENTS = Events.of(3, List.of(ByteString.EMPTY), false);

  @Test
  void callsRepliesAndEvents_shareFrames_andAllKeepTheirOrder() {
    Reply large =
        Reply.newBuilder()
            .setValue(ByteString.copyFrom(new byte[Frame.MAX_ENVELOPE_BYTES]))
            .build();
    List<Message> sent =
        List.of(CALL, REPLY, EVENTS, Ping.getDefaultInstance(), CALL, large, REPLY, CALL);

    List<Frame> arrived = overLink(sent);

    assertThat(arrived).map(frame -> frame.messages().size()).containsExactly(3, 1, 1, 1, 2);
    assertThat(arrived).flatMap(Frame::messages).isEqualTo(sent);
  }

  @Test
  void moreThanAnEnvelopeHolds_goInSeveral() {
    List<Message> sent = Collections.nCopies(Frame.MOST_ENCLOSED + 2, CALL);

    assertThat(overLink(sent))
        .map(frame -> frame.messages().size())
        .containsExactly(Frame.MOST_ENCLOSED, 2);
  }

  /**
   * A link takes an envelope for what its first message is, so nothing else may hide behind that.
   */
  @Test
  void anEnvelopeHoldsAnotherKind_itIsRefused() {
    assertThat(read(emptyMessages(FrameKinds.EVENTS_FIELD_NUMBER, 2)).messages()).hasSize(2);
    for (int kind :
        List.of(FrameKinds.PING_FIELD_NUMBER, FrameKinds.DISMISSAL_FIELD_NUMBER, Frame.ENVELOPE)) {
      assertRefused(
          emptyMessages(FrameKinds.EVENTS_FIELD_NUMBER, 2).writeBytes(emptyMessages(kind, 1)));
    }
  }

  @Test
  void anEnvelopeIsEmptyOverfullOrCutShort_itIsRefused() {
    int events = FrameKinds.EVENTS_FIELD_NUMBER;
    assertRefused(emptyMessages(events, 0));
    assertRefused(emptyMessages(events, Frame.MOST_ENCLOSED + 1));
    assertRefused(emptyMessages(events, 2).writeByte(0));
    assertRefused(emptyMessages(events, 2).writeIntLE(1).writeByte(events));
    assertRefused(emptyMessages(events, 2).writeIntLE(-1).writeByte(events));
  }

  private static ByteBuf emptyMessages(int kind, int count) {
    ByteBuf body = Unpooled.buffer();
    for (int i = 0; i < count; i++) {
      int length =
          kind == FrameKinds.EVENTS_FIELD_NUMBER ? Events.getDefaultInstance().recordBytes() : 0;
      body.writeIntLE(length).writeByte(kind).writeZero(length);
    }
    return body;
  }

  private static void assertRefused(ByteBuf body) {
    assertThatExceptionOfType(CorruptedFrameException.class).isThrownBy(() -> read(body));
  }

  private static Frame read(ByteBuf body) {
    ByteBuf frame = Unpooled.buffer().writeInt(body.readableBytes()).writeByte(Frame.ENVELOPE);
    return Frame.readFrom(frame.writeLong(0).writeBytes(body), Frame.MAX_BODY_BYTES);
  }

  private static List<Frame> overLink(List<Message> messages) {
    ByteBuf wire = Unpooled.buffer();
    Frame.pack(2, 16, messages, frame -> frame.writeTo(wire));
    List<Frame> arrived = new ArrayList<>();
    while (wire.isReadable()) {
      arrived.add(Frame.readFrom(wire, Frame.MAX_BODY_BYTES));
    }
    return arrived;
  }
}
