package io.tenure.app;

import com.google.protobuf.ByteString;

/** How a turn ended. Only one that returned keeps its writes. */
public sealed interface Outcome {
  record Returned(ByteString json) implements Outcome {}

  /** The arguments do not fit the method, which therefore did not run. */
  record BadArguments(String detail) implements Outcome {}

  /** The object refused the call. */
  record Rejected(String detail) implements Outcome {}

  /** The object's code threw unexpectedly, or was stopped. */
  record Failed(String detail) implements Outcome {}
}
