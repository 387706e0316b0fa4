package io.tenure.api.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/**
 * UTF-8 in a part of an array. A generator takes the bytes of a raw value only in this guise, and
 * asks only for the unquoted ones.
 */
public final class RawText implements SerializableString {
  private byte[] text;
  private int start;
  private int end;

  public RawText of(byte[] array, int from, int to) {
    text = array;
    start = from;
    end = to;
    return this;
  }

  @Override
  public int appendUnquotedUTF8(byte[] buffer, int offset) {
    if (end - start > buffer.length - offset) {
      return -1;
    }
    System.arraycopy(text, start, buffer, offset, end - start);
    return end - start;
  }

  @Override
  public byte[] asUnquotedUTF8() {
    return Arrays.copyOfRange(text, start, end);
  }

  @Override
  public String getValue() {
    return new String(text, start, end - start, UTF_8);
  }

  @Override
  public int charLength() {
    return new SerializedString(getValue()).charLength();
  }

  @Override
  public char[] asQuotedChars() {
    return new SerializedString(getValue()).asQuotedChars();
  }

  @Override
  public byte[] asQuotedUTF8() {
    return new SerializedString(getValue()).asQuotedUTF8();
  }

  @Override
  public int appendQuotedUTF8(byte[] buffer, int offset) {
    return new SerializedString(getValue()).appendQuotedUTF8(buffer, offset);
  }

  @Override
  public int appendQuoted(char[] buffer, int offset) {
    return new SerializedString(getValue()).appendQuoted(buffer, offset);
  }

  @Override
  public int appendUnquoted(char[] buffer, int offset) {
    return new SerializedString(getValue()).appendUnquoted(buffer, offset);
  }

  @Override
  public int writeQuotedUTF8(OutputStream out) throws IOException {
    return new SerializedString(getValue()).writeQuotedUTF8(out);
  }

  @Override
  public int writeUnquotedUTF8(OutputStream out) throws IOException {
    return new SerializedString(getValue()).writeUnquotedUTF8(out);
  }

  @Override
  public int putQuotedUTF8(ByteBuffer out) {
    return new SerializedString(getValue()).putQuotedUTF8(out);
  }

  @Override
  public int putUnquotedUTF8(ByteBuffer out) {
    return new SerializedString(getValue()).putUnquotedUTF8(out);
  }
}
