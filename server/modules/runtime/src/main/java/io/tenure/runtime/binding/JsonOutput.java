package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.TurnThread;
import java.io.OutputStream;
import java.util.Arrays;

/** Collects JSON, and fails as soon as a limit is passed, rather than once the heap is full. */
final class JsonOutput extends OutputStream {
  /** A large value stays in several arrays, because joining them would need twice its size. */
  private static final int JOINED_BYTES = 1 << 20;

  private static final int FIRST_BYTES = 64;
  private static final int MOST_KEPT_BYTES = 64 << 10;

  private String what;
  private int limitBytes;
  private ByteString joined = ByteString.EMPTY;

  /** What has come since. It is used again for the next value, unless it has grown large. */
  private byte[] gathered = new byte[FIRST_BYTES];

  private int gatheredBytes;
  private boolean expectsLastPiece;

  void limit(String name, int mostBytes) {
    what = name;
    limitBytes = mostBytes;
    expectsLastPiece = false;
  }

  /** Most values come in that one piece, and are then copied only once. */
  void expectLastPiece() {
    expectsLastPiece = true;
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] more, int offset, int length) {
    if (length > limitBytes - joined.size() - gatheredBytes) {
      throw new Violation(what + " is larger than " + (limitBytes >> 20) + " MiB");
    }
    if (expectsLastPiece && gatheredBytes == 0 && joined.isEmpty()) {
      joined = ByteString.copyFrom(more, offset, length);
      return;
    }
    if (length > JOINED_BYTES - gatheredBytes) {
      TurnThread.noteOutput(gatheredBytes);
      joined = join();
    }
    if (length > gathered.length - gatheredBytes) {
      int grownBytes = gatheredBytes < MOST_KEPT_BYTES ? 2 * gatheredBytes : 4 * gatheredBytes;
      gathered =
          Arrays.copyOf(
              gathered, Math.max(gatheredBytes + length, Math.min(grownBytes, JOINED_BYTES)));
    }
    System.arraycopy(more, offset, gathered, gatheredBytes, length);
    gatheredBytes += length;
  }

  /** Returns all that was written. */
  ByteString take() {
    ByteString all = join();
    gathered = gathered.length > MOST_KEPT_BYTES ? new byte[FIRST_BYTES] : gathered;
    return all;
  }

  private ByteString join() {
    ByteString last =
        gatheredBytes == 0 ? ByteString.EMPTY : ByteString.copyFrom(gathered, 0, gatheredBytes);
    ByteString all = joined.isEmpty() ? last : joined.concat(last);
    joined = ByteString.EMPTY;

    gatheredBytes = 0;
    return all;
  }
}
