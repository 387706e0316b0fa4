package io.tenure.edge.http;

import io.tenure.fuzz.Piece;

/**
 * Any bytes on the HTTP port, split anywhere. Nothing is thrown, logged or leaked, and while the
 * connection stays open each request gets one response, in the contract's form.
 */
public final class HttpFuzzer {
  private HttpFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Visit.pay(Piece.of(input));
  }
}
