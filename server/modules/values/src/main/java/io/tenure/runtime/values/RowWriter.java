package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.api.spi.RawText;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;

/** Hands the parts of stored rows to a generator of UTF-8, without making strings of them. */
public final class RowWriter {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final long ONES = 0x0101010101010101L;
  private static final long BEYOND_ASCII = ONES << 7;
  private static final long TO_ESCAPE = ONES << 6;

  final JsonGenerator out;
  final SerializationContext context;
  final ByteSource in = new ByteSource();

  /** Both are null until they are needed. */
  private ValueReader reader;

  private RawText raw;

  public RowWriter(JsonGenerator out, SerializationContext context) {
    this.out = out;
    this.context = context;
  }

  /** For a row that has been decoded. */
  public void writeDecoded(Object value) {
    if (value == null) {
      out.writeNull();
    } else {
      context.findContentValueSerializer(value.getClass(), null).serialize(value, out, context);
    }
  }

  /** It may be used only for values that refer to no other, and have no members. */
  ValueReader reader() {
    reader = reader != null ? reader : new ValueReader(in);
    return reader;
  }

  void writeString(byte[] text, int start, int end) {
    long found = scan(text, start, end);
    if ((found & BEYOND_ASCII) != 0 && !isUtf8(text, start, end)) {
      out.writeString(new String(text, start, end - start, UTF_8));
    } else if ((found & TO_ESCAPE) != 0) {
      out.writeUTF8String(text, start, end - start);
    } else {
      out.writeRawUTF8String(text, start, end - start);
    }
  }

  void writeJson(byte[] text, int start, int end) {
    if (isAscii(text, start, end) || isUtf8(text, start, end)) {
      raw = raw != null ? raw : new RawText();
      out.writeRawValue(raw.of(text, start, end));
    } else {
      out.writeRawValue(new String(text, start, end - start, UTF_8));
    }
  }

  private static boolean isUtf8(byte[] text, int start, int end) {
    return UnsafeByteOperations.unsafeWrap(text, start, end - start).isValidUtf8();
  }

  private static boolean isAscii(byte[] text, int start, int end) {
    long all = 0;
    for (int at = start; at <= end - Long.BYTES; at += Long.BYTES) {
      all |= (long) WORDS.get(text, at);
    }
    return ((all | tailOf(text, start, end)) & BEYOND_ASCII) == 0;
  }

  /** The last eight bytes. A shorter text is filled up with spaces. */
  private static long tailOf(byte[] text, int start, int end) {
    if (end - start >= Long.BYTES) {
      return (long) WORDS.get(text, end - Long.BYTES);
    }
    long tail = ' ' * ONES;
    for (int at = start; at < end; at++) {
      tail = tail << Byte.SIZE | Byte.toUnsignedLong(text[at]);
    }
    return tail;
  }

  /** Says which kinds of byte the text has, as bits of the two masks. */
  private static long scan(byte[] text, int start, int end) {
    long all = 0;
    long special = 0;
    for (int at = start; at <= end - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(text, at);
      all |= word;
      special |= findSpecial(word);
    }
    long tail = tailOf(text, start, end);
    all |= tail;
    special |= findSpecial(tail);
    return (all & BEYOND_ASCII) | ((special >>> 1) & TO_ESCAPE);
  }

  /**
   * Sets some byte's high bit exactly if one of the eight is a control character, a quote or a
   * backslash. A subtraction sets that bit in a byte of ASCII that was below what it takes away.
   */
  private static long findSpecial(long word) {
    return ~word
        & ((word - ' ' * ONES) | ((word ^ ('"' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES));
  }
}
