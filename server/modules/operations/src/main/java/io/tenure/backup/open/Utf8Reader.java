package io.tenure.backup.open;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/**
 * Gives all the text before a byte that is not UTF-8, and throws only then. The JDK's reader throws
 * as soon as its buffer has the byte, which is many lines too early.
 */
final class Utf8Reader extends Reader {
  private static final int BUFFER_BYTES = 8192;

  private final InputStream in;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final ByteBuffer bytes = ByteBuffer.allocate(BUFFER_BYTES).flip();
  private final CharBuffer text = CharBuffer.allocate(BUFFER_BYTES).flip();

  Utf8Reader(InputStream in) {
    this.in = in;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (!text.hasRemaining() && !decodeMore()) {
      return -1;
    }
    int count = Math.min(length, text.remaining());
    text.get(into, offset, count);
    return count;
  }

  private boolean decodeMore() throws IOException {
    bytes.compact();
    int count = in.readNBytes(bytes.array(), bytes.position(), bytes.remaining());
    boolean isEnd = count < bytes.remaining();
    bytes.position(bytes.position() + count).flip();
    CoderResult result = decoder.reset().decode(bytes, text.clear(), isEnd);
    if (!text.flip().hasRemaining() && result.isError()) {
      result.throwException();
    }
    return text.hasRemaining();
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
