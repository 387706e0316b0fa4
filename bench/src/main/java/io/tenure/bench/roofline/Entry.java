package io.tenure.bench.roofline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/**
 * A numbered batch of one region's writes. Without writes, it acknowledges that region's entries up
 * to its number.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed, and never compared.
record Entry(int region, long number, byte[] writes) {
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  /** Reads a frame from which the length has been taken off. */
  static Entry readFrom(ByteBuf frame) {
    return new Entry(frame.readByte(), frame.readLong(), ByteBufUtil.getBytes(frame));
  }

  void writeTo(ByteBuf out) {
    out.writeInt(HEADER_BYTES + writes.length).writeByte(region).writeLong(number);
    out.writeBytes(writes);
  }

  Entry acknowledgement() {
    return new Entry(region, number, new byte[0]);
  }

  boolean isAcknowledgement() {
    return writes.length == 0;
  }
}
