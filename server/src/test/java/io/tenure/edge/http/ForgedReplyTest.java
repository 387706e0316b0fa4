package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.wire.Rejection;
import io.tenure.wire.Rejections;
import io.tenure.wire.Status;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A host gives any refusal with any value, to a request, a socket's call or its joining. */
class ForgedReplyTest {
  private static final String CHAT = "/v1/objects/chat/c";
  private static final String GET = "GET " + CHAT + "/history HTTP/1.1\r\nHost: localhost\r\n\r\n";
  private static final String CALL = "{\"t\":\"call\",\"id\":1,\"method\":\"history\"}";
  private static final List<ByteString> VALUES =
      List.of(
          ByteString.EMPTY,
          ByteString.copyFrom(new byte[] {-1, -1}),
          ByteString.copyFromUtf8("{\r\n\r\n"),
          ByteString.copyFrom(new byte[20_000]),
          Rejections.encode(Rejection.newBuilder().setCode("\r\n\"").setData("{").build()));

  /** A forged OK has a room ask again at once, which never ends on a network with no delay. */
  @ParameterizedTest
  @EnumSource(names = "OK", mode = EnumSource.Mode.EXCLUDE)
  void theEdgeDoesNotThrow_andServesAfterwards(Status status) {
    for (ByteString value : VALUES) {
      var node = new OneNode();
      var seated = new RawClient(node, 1 << 20);
      seated.openSocket(CHAT, "");
      int number = status == Status.UNRECOGNIZED ? 77 : status.getNumber();
      node.forger = reply -> reply.toBuilder().setStatusValue(number).setValue(value).build();

      seated.send(RawClient.frame(0x81, CALL));
      new RawClient(node, 1 << 20).send(GET);
      new RawClient(node, 1 << 20).openSocket("/v1/objects/club/c", "");
      new RawClient(node, 1 << 20).openSocket("/yjs/d", "");

      node.forger = reply -> reply;
      node.loop.runFor(15_000);
      assertThat(new RawClient(node, 1 << 20).send(GET)).startsWith("HTTP/1.1 200");
    }
  }
}
