package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The numbers in the heads of maps and logs, which are stored as eight bytes, highest first. */
final class Longs {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Longs() {}

  static ByteString encode(long... numbers) {
    var bytes = new byte[Long.BYTES * numbers.length];
    for (int i = 0; i < numbers.length; i++) {
      LONGS.set(bytes, Long.BYTES * i, numbers[i]);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  static long at(ByteString stored, int index) {
    long number = 0;
    for (int at = Long.BYTES * index; at < Long.BYTES * (index + 1); at++) {
      number = number << Byte.SIZE | Byte.toUnsignedInt(stored.byteAt(at));
    }
    return number;
  }
}
