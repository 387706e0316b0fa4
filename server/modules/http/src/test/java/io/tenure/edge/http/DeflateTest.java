package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

class DeflateTest {
  private static final String TEXT = "a message of a few words";
  private static final byte[] BYTES = TEXT.getBytes(UTF_8);

  private final Deflate deflate = Deflate.ofThisThread();

  @Test
  void messageGoesOnAfterAFinalBlock_andRefersToIt_allOfItIsInflated() throws Exception {
    var message = new ByteArrayOutputStream();
    message.writeBytes(finalBlock(Deflater.BEST_COMPRESSION, new byte[0]));
    message.writeBytes(finalBlock(Deflater.BEST_COMPRESSION, BYTES));
    assertThat(deflate.inflate(message.toByteArray(), 100)).asString(UTF_8).isEqualTo(TEXT + TEXT);

    // RFC 7692 has a sender add the start of an empty block.
    message.write(0);
    assertThat(deflate.inflate(message.toByteArray(), 100)).asString(UTF_8).isEqualTo(TEXT + TEXT);
  }

  @Test
  void messageEndsWithinABlock_itIsRefused() {
    byte[] whole = finalBlock(Deflater.NO_COMPRESSION, new byte[0]);

    for (int length = 2; length < whole.length; length++) {
      byte[] part = Arrays.copyOf(whole, length);
      assertThatExceptionOfType(DataFormatException.class)
          .isThrownBy(() -> deflate.inflate(part, 100));
    }
  }

  private static byte[] finalBlock(int level, byte[] dictionary) {
    try (var deflater = new Deflater(level, /* nowrap= */ true)) {
      deflater.setDictionary(dictionary);
      deflater.setInput(BYTES);
      deflater.finish();
      byte[] block = new byte[100];
      return Arrays.copyOf(block, deflater.deflate(block));
    }
  }
}
