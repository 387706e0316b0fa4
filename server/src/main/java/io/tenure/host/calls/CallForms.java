package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Hashes;
import io.tenure.wire.ObjectNames;

/** Hashes of what stays the same in a call when it passes another time. See {@link RetryClock}. */
final class CallForms {
  private static final String BETWEEN_WORDS = " \"{}[],:";

  private CallForms() {}

  /** Stands for the callee's type and the method. It is stored, so all versions must agree. */
  static long kindOf(ObjectCall call) {
    return Hashes.of(ObjectNames.typeOf(call.callee()) + "\0" + call.method());
  }

  /**
   * Stands for the kind, and for those words of the callee's name and of the arguments that have no
   * digit. Their order does not count, since that of a set may differ.
   */
  static long wordingOf(ObjectCall call) {
    long callee = kindOf(call) + sumOfWords(ByteString.copyFromUtf8(call.callee()));
    return Hashes.mix(callee) + sumOfWords(call.arguments());
  }

  private static long sumOfWords(ByteString text) {
    long sum = 0;
    long word = 0;
    boolean hasDigit = false;
    for (ByteString.ByteIterator bytes = text.iterator(); bytes.hasNext(); ) {
      byte next = bytes.nextByte();
      if (BETWEEN_WORDS.indexOf(next) < 0) {
        word = 257 * word + next;
        hasDigit |= next >= '0' && next <= '9';
      } else {
        sum += hasDigit ? 0 : Hashes.mix(word);
        word = 0;
        hasDigit = false;
      }
    }
    return sum + (hasDigit ? 0 : Hashes.mix(word));
  }
}
