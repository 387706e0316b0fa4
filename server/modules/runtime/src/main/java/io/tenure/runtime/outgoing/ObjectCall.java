package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import java.time.Duration;

/**
 * A call that a turn makes to another object.
 *
 * @param callee "type/name"
 * @param markedArguments the arguments as {@link MarkedSets} writes them
 * @param mayWrite false if only a read-only method may answer it
 * @param isIndependent it is to be saved at once, and not with the turn
 * @param name if not empty, this stands for an independent call's arguments in its key
 */
public record ObjectCall(
    String callee,
    String method,
    ByteString arguments,
    ByteString markedArguments,
    boolean mayWrite,
    boolean isIndependent,
    String name,
    Duration timeout) {

  public ObjectCall named(String newName) {
    return new ObjectCall(
        callee, method, arguments, markedArguments, mayWrite, isIndependent, newName, timeout);
  }

  public boolean isNamed() {
    return !name.isEmpty();
  }

  /** The timeout does not count, since code may work it out from a clock. */
  boolean isSameAs(ObjectCall other) {
    return callee.equals(other.callee)
        && method.equals(other.method)
        && arguments.equals(other.arguments)
        && mayWrite == other.mayWrite
        && isIndependent == other.isIndependent
        && name.equals(other.name);
  }

  @Override
  public String toString() {
    return method + " of " + callee;
  }
}
