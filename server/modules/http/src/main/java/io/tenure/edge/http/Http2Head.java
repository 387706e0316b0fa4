package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * A response's head as a block of HPACK. Responses are prepared as the bytes of HTTP/1.1, so this
 * reads a head that the node itself has just written.
 *
 * <p>Every header is a literal that is never indexed. The client chooses the size of the table for
 * compression, so nothing goes into it.
 */
final class Http2Head {
  /** That of a body which the head calls chunked. */
  static final long UNKNOWN_LENGTH = Long.MAX_VALUE;

  private static final int STATUS_START = "HTTP/1.1 ".length();
  private static final int STATUS_DIGITS = 3;

  private static final byte NEW_NAME = 0x10;
  private static final byte STATUS_NAME = 0x18;
  private static final int MOST_IN_FIRST_BYTE = 0x7f;

  private static final byte[] CONTENT_LENGTH = "content-length".getBytes(US_ASCII);
  private static final byte[] TRANSFER_ENCODING = "transfer-encoding".getBytes(US_ASCII);
  private static final byte[] CONNECTION = "connection".getBytes(US_ASCII);

  /** Whether the real head is yet to come, as after "100 Continue". */
  final boolean isInterim;

  private final byte[] text;
  private final byte[] block;
  private int blockBytes;
  private long bodyBytes;

  /** Takes the head, which must be whole, from the start of these bytes. */
  Http2Head(ByteBuf response) {
    text = new byte[lengthOfHead(response)];
    response.readBytes(text);
    // A line loses at least three bytes and gains three, or a few more if it is long.
    block = new byte[text.length + text.length / 32];
    isInterim = text[STATUS_START] == '1';
    block[blockBytes++] = STATUS_NAME;
    putText(STATUS_START, STATUS_START + STATUS_DIGITS);
    int at = find('\n', 0) + 1;
    while (text[at] != '\r') {
      at = putHeader(at);
    }
  }

  private static int lengthOfHead(ByteBuf response) {
    int at = response.readerIndex();
    while (response.getByte(at) != '\r') {
      at = response.indexOf(at, response.writerIndex(), (byte) '\n') + 1;
    }
    return at + "\r\n".length() - response.readerIndex();
  }

  byte[] block() {
    return block;
  }

  int blockBytes() {
    return blockBytes;
  }

  long bodyBytes() {
    return bodyBytes;
  }

  /** Returns the start of the next line. */
  private int putHeader(int start) {
    int colon = start;
    for (; text[colon] != ':'; colon++) {
      if (text[colon] >= 'A' && text[colon] <= 'Z') {
        text[colon] = (byte) (text[colon] - 'A' + 'a');
      }
    }
    int lineEnd = find('\n', colon);
    int from = colon + 1;
    int to = lineEnd;
    while (from < to && isBlank(text[from])) {
      from++;
    }
    while (from < to && isBlank(text[to - 1])) {
      to--;
    }
    if (isNamed(TRANSFER_ENCODING, start, colon)) {
      bodyBytes = UNKNOWN_LENGTH;
    } else if (!isNamed(CONNECTION, start, colon)) {
      if (isNamed(CONTENT_LENGTH, start, colon) && bodyBytes != UNKNOWN_LENGTH) {
        bodyBytes = Long.parseLong(new String(text, from, to - from, US_ASCII));
      }
      block[blockBytes++] = NEW_NAME;
      putText(start, colon);
      putText(from, to);
    }
    return lineEnd + 1;
  }

  /** The bytes of UTF-8 are negative. */
  private static boolean isBlank(byte letter) {
    return letter >= 0 && letter <= ' ';
  }

  private boolean isNamed(byte[] name, int from, int to) {
    return Arrays.equals(name, 0, name.length, text, from, to);
  }

  private int find(char letter, int from) {
    int at = from;
    while (text[at] != letter) {
      at++;
    }
    return at;
  }

  private void putText(int from, int to) {
    int length = to - from;
    block[blockBytes++] = (byte) Math.min(length, MOST_IN_FIRST_BYTE);
    for (int rest = length - MOST_IN_FIRST_BYTE; rest >= 0; rest = rest < 0x80 ? -1 : rest >> 7) {
      block[blockBytes++] = (byte) (rest < 0x80 ? rest : rest | 0x80);
    }
    System.arraycopy(text, from, block, blockBytes, length);
    blockBytes += length;
  }
}
