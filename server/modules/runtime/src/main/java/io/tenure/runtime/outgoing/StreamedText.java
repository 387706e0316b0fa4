package io.tenure.runtime.outgoing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.runtime.Violation;

/** Encodes the texts that an effect writes. One may end in the middle of a surrogate pair. */
final class StreamedText {
  /** The first half of a pair, which waits for the next text. */
  private String held = "";

  synchronized byte[] encode(String text) {
    String all = held + text;
    boolean endsInPair = !all.isEmpty() && Character.isHighSurrogate(all.charAt(all.length() - 1));
    String whole = endsInPair ? all.substring(0, all.length() - 1) : all;
    if (!UTF_8.newEncoder().canEncode(whole)) {
      throw halfAPair();
    }
    held = all.substring(whole.length());
    return whole.getBytes(UTF_8);
  }

  synchronized void requireWhole() {
    if (!held.isEmpty()) {
      throw halfAPair();
    }
  }

  private static Violation halfAPair() {
    return new Violation("an effect has written half of a surrogate pair");
  }
}
