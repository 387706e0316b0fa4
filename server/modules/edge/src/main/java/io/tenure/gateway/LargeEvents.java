package io.tenure.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.wire.Events;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Encodes a turn's large events once for all the bundles that have them. A gateway has a bundle for
 * each lane, and a copy in each could fill its heap.
 */
final class LargeEvents {
  /** Null if none are kept. */
  private Events latest;

  private ByteString encoded = ByteString.EMPTY;

  /** Their record without its first field, which alone differs between subscriptions. */
  ByteString afterSubscription(Events events) {
    if (!Items.areSameEvents(events, latest)) {
      byte[] record = new byte[events.recordBytes()];
      try {
        events.writeRecord(CodedOutputStream.newInstance(record));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      latest = events;
      encoded = UnsafeByteOperations.unsafeWrap(record).substring(Long.BYTES);
    }
    return encoded;
  }

  void forget() {
    latest = null;
    encoded = ByteString.EMPTY;
  }
}
