package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.TurnThread;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects JSON, and fails as soon as a limit is passed, rather than once the heap is full. */
final class JsonOutput extends OutputStream {
  /** A large value stays in several arrays, because joining them would need twice its size. */
  private static final int JOINED_BYTES = 1 << 20;

  private String what;
  private int limitBytes;
  private ByteString joined = ByteString.EMPTY;

  /** What has come since. A small value comes in one piece, which is then not copied again. */
  private final List<byte[]> pieces = new ArrayList<>();

  private int piecesBytes;

  void limit(String name, int mostBytes) {
    what = name;
    limitBytes = mostBytes;
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] more, int offset, int length) {
    if (length > limitBytes - joined.size() - piecesBytes) {
      throw new Violation(what + " is larger than " + (limitBytes >> 20) + " MiB");
    }
    if (length > JOINED_BYTES - piecesBytes) {
      TurnThread.noteOutput(piecesBytes);
      joined = take();
    }
    pieces.add(Arrays.copyOfRange(more, offset, offset + length));
    piecesBytes += length;
  }

  /** Returns all that was written, and keeps none of it. */
  ByteString take() {
    byte[] last = pieces.size() == 1 ? pieces.getFirst() : joinPieces();
    ByteString all = joined.concat(UnsafeByteOperations.unsafeWrap(last));
    joined = ByteString.EMPTY;
    pieces.clear();
    piecesBytes = 0;
    return all;
  }

  private byte[] joinPieces() {
    ByteBuffer whole = ByteBuffer.allocate(piecesBytes);
    pieces.forEach(whole::put);
    return whole.array();
  }
}
