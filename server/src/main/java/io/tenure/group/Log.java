package io.tenure.group;

import com.google.protobuf.ByteString;

/** The group's replicated log. */
@FunctionalInterface
public interface Log {
  /**
   * Asks for an entry to be appended, and never blocks. Entries that commit do so in the order
   * proposed, but any may be dropped without a word: whoever needs one asks again.
   */
  void propose(ByteString entry);
}
