package io.tenure.host.state;

import com.google.protobuf.ByteString;

/** How many rows an object has from one key up to, but not including, another. */
public record RowCount(ByteString from, ByteString to, long rows) {
  boolean overlaps(ByteString lowest, ByteString highest) {
    var order = ByteString.unsignedLexicographicalComparator();
    return order.compare(lowest, to) < 0 && order.compare(highest, from) >= 0;
  }
}
