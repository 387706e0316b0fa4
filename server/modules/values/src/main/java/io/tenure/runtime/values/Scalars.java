package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Set;

/** Strings and boxed primitives, of which every other value is built. */
final class Scalars {
  static final Set<Class<?>> CLASSES =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final long ONES = 0x0101010101010101L;
  private static final long LOW_BITS = 0x7f * ONES;

  private Scalars() {}

  /** Writes the value and returns true, unless it is not a scalar. */
  static boolean write(Object value, ByteSink out) {
    if (value instanceof String text) {
      writeString(text, out);
    } else if (value instanceof Long number) {
      writeWhole(Tag.LONG, number, out);
    } else if (value instanceof Integer number) {
      writeWhole(Tag.INT, number, out);
    } else if (value instanceof Boolean flag) {
      out.writeByte(flag ? Tag.TRUE : Tag.FALSE);
    } else if (value instanceof Double number) {
      out.writeByte(Tag.DOUBLE);
      out.writeFixed(Double.doubleToRawLongBits(number), Double.BYTES);
    } else if (value instanceof Float number) {
      out.writeByte(Tag.FLOAT);
      out.writeFixed(Float.floatToRawIntBits(number), Float.BYTES);
    } else if (value instanceof Short number) {
      writeWhole(Tag.SHORT, number, out);
    } else if (value instanceof Byte number) {
      writeWhole(Tag.BYTE, number, out);
    } else if (value instanceof Character letter) {
      writeWhole(Tag.CHAR, letter, out);
    } else {
      return false;
    }
    return true;
  }

  static Object read(int tag, ByteSource in) {
    return switch (tag) {
      case Tag.FALSE -> false;
      case Tag.TRUE -> true;
      case Tag.BYTE -> Byte.valueOf((byte) in.readSigned());
      case Tag.SHORT -> Short.valueOf((short) in.readSigned());
      case Tag.INT -> Integer.valueOf((int) in.readSigned());
      case Tag.LONG -> Long.valueOf(in.readSigned());
      case Tag.CHAR -> Character.valueOf((char) in.readSigned());
      case Tag.FLOAT -> Float.valueOf(Float.intBitsToFloat((int) in.readFixed(Float.BYTES)));
      case Tag.DOUBLE -> Double.valueOf(Double.longBitsToDouble(in.readFixed(Double.BYTES)));
      case Tag.STRING -> in.readText();
      case Tag.UTF16_STRING -> readUtf16(in);
      default -> throw new UnfitValue("it was written by a newer version of Tenure");
    };
  }

  /** The same whole number in another of Java's integer types, or null if that cannot hold it. */
  static Object convertWhole(Object value, Class<?> target) {
    BigInteger number =
        switch (value) {
          case BigInteger big -> big;
          case Byte _, Short _, Integer _, Long _ ->
              BigInteger.valueOf(((Number) value).longValue());
          default -> null;
        };
    if (number == null || target == BigInteger.class) {
      return number;
    } else if (target == Long.class && number.bitLength() < Long.SIZE) {
      return number.longValue();
    } else if (target == Integer.class && number.bitLength() < Integer.SIZE) {
      return number.intValue();
    } else if (target == Short.class && number.bitLength() < Short.SIZE) {
      return number.shortValue();
    } else if (target == Byte.class && number.bitLength() < Byte.SIZE) {
      return number.byteValue();
    }
    return null;
  }

  private static void writeWhole(int tag, long number, ByteSink out) {
    out.writeByte(tag);
    out.writeSigned(number);
  }

  private static void writeString(String text, ByteSink out) {
    byte[] encoded = text.getBytes(UTF_8);
    if (!hasLoneSurrogate(text, encoded)) {
      out.writeByte(Tag.STRING);
      out.writeBytes(encoded);
      return;
    }
    out.writeByte(Tag.UTF16_STRING);
    out.writeUnsigned(text.length());
    for (int i = 0; i < text.length(); i++) {
      out.writeFixed(text.charAt(i), Character.BYTES);
    }
  }

  private static String readUtf16(ByteSource in) {
    var units = new char[in.readCount()];
    for (int i = 0; i < units.length; i++) {
      units[i] = (char) in.readFixed(Character.BYTES);
    }
    return new String(units);
  }

  /**
   * Java's encoder puts a question mark in its place, and those are counted many bytes at a time.
   */
  private static boolean hasLoneSurrogate(String text, byte[] encoded) {
    int marks = 0;
    int at = 0;
    for (; at <= encoded.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(encoded, at) ^ ('?' * ONES);
      // This leaves the high bit of just those bytes that are zero.
      marks += Long.bitCount(~(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS));
    }
    for (; at < encoded.length; at++) {
      marks += encoded[at] == '?' ? 1 : 0;
    }
    for (int own = -1; marks > 0; marks--) {
      own = text.indexOf('?', own + 1);
      if (own < 0) {
        return true;
      }
    }
    return false;
  }
}
