package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.fuzz.Piece;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Any bytes after an upgrade. A piece that starts with a brace is put in a text frame, since few
 * mutations would keep a frame's length right; if all are, then each must get one answer.
 */
public final class SocketFuzzer {
  private static final byte[] UPGRADE =
      """
      GET /v1/objects/board/b HTTP/1.1\r
      Connection: Upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      \r
      """
          .getBytes(US_ASCII);

  private SocketFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    List<Piece> given = Piece.of(input);
    var pieces = new ArrayList<>(List.of(new Piece(UPGRADE, true)));
    for (Piece piece : given) {
      pieces.add(isText(piece) ? new Piece(framed(piece.bytes()), piece.thenWait()) : piece);
    }
    Downstream downstream = Visit.pay(pieces);
    if (downstream != null && !downstream.isClosing()) {
      assertThat(downstream.wasUpgraded()).isTrue();
      if (given.stream().allMatch(SocketFuzzer::isText)) {
        assertThat(downstream.answers()).isEqualTo(given.size());
      }
    }
  }

  private static boolean isText(Piece piece) {
    return piece.bytes().length > 0 && piece.bytes()[0] == '{';
  }

  /** A mask of zeros leaves the text as it is. */
  private static byte[] framed(byte[] text) {
    ByteBuffer frame = ByteBuffer.allocate(14 + text.length).put((byte) 0x81);
    if (text.length < 126) {
      frame.put((byte) (0x80 | text.length));
    } else if (text.length <= 0xffff) {
      frame.put((byte) 0xfe).putChar((char) text.length);
    } else {
      frame.put((byte) 0xff).putLong(text.length);
    }
    frame.putInt(0).put(text);
    return Arrays.copyOf(frame.array(), frame.position());
  }
}
