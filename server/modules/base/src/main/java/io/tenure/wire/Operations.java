package io.tenure.wire;

import static io.tenure.wire.PartBuffer.HEADER_BYTES;
import static io.tenure.wire.PartBuffer.checkedEndOf;
import static io.tenure.wire.PartBuffer.checkedEndOfCounted;
import static io.tenure.wire.PartBuffer.kindAt;
import static io.tenure.wire.PartBuffer.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The operations of a {@link Batch}. They lie end to end, each with the header of a {@link
 * PartBuffer}, and go from the host into the log as they are.
 *
 * <pre>
 * commit   the length of the object's name (4), the name, a {@link Commit}
 * other    an {@link Operation}
 * </pre>
 */
public final class Operations {
  private static final int COMMIT = 1;
  private static final int OTHER = 2;

  private Operations() {}

  /** One operation. It shares its batch's array. */
  public static final class Step {
    private final byte[] bytes;
    private final int start;
    private final int end;
    private final Commit commit;
    private Operation other;

    private Step(byte[] bytes, int start, int end) {
      this.bytes = bytes;
      this.start = start;
      this.end = end;
      if (kindAt(bytes, start) == COMMIT) {
        int nameEnd = checkedEndOfCounted(bytes, start + HEADER_BYTES, end);
        require(isText(bytes, nameStart(), nameEnd), "a name is not text");
        commit = new Commit(bytes, nameEnd, end);
      } else {
        require(kindAt(bytes, start) == OTHER, "an operation is of an unknown kind");
        commit = null;
      }
    }

    public boolean isCommit() {
      return commit != null;
    }

    /** Null unless it is one. */
    public Commit commit() {
      return commit;
    }

    /** Empty if it is a commit. It is decoded when it is first asked for. */
    public Operation other() {
      if (isCommit()) {
        return Operation.getDefaultInstance();
      } else if (other == null) {
        try {
          other = Operation.parseFrom(body());
        } catch (InvalidProtocolBufferException e) {
          throw new UnreadableRecordException("an operation is malformed", e);
        }
      }
      return other;
    }

    public String object() {
      return isCommit()
          ? new String(bytes, nameStart(), nameEnd() - nameStart(), UTF_8)
          : other().getObject();
    }

    /** Has the name of a commit's object, in UTF-8. Nobody may write it. */
    public byte[] bytes() {
      return bytes;
    }

    public int nameStart() {
      return start + HEADER_BYTES + Integer.BYTES;
    }

    public int nameEnd() {
      return end - commit.size();
    }

    private ByteBuffer body() {
      return ByteBuffer.wrap(bytes, start + HEADER_BYTES, end - start - HEADER_BYTES);
    }
  }

  /** For a batch that is in a log, or is one's own. */
  public static List<Step> of(BatchOrBuilder batch) {
    return split(batch.getOperations(), Integer.MAX_VALUE);
  }

  /**
   * For a batch from another node. Throws {@link UnreadableRecordException} if any of it is
   * malformed, or if it has too many operations, or would take too much memory once decoded.
   */
  public static List<Step> checked(Batch batch, int mostOperations) {
    List<Step> steps = split(batch.getOperations(), mostOperations);
    if (!FieldCount.areAlwaysFew(batch.getOperations().size())) {
      requireFewFields(steps);
    }
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      var _ = step.isCommit() ? step.commit.rare() : step.other();
    }
    return steps;
  }

  private static List<Step> split(ByteString operations, int mostOperations) {
    var shared = new SharedBytes(operations);
    List<Step> steps = new ArrayList<>();
    for (int at = shared.start; at < shared.end(); at = steps.getLast().end) {
      require(steps.size() < mostOperations, "a batch has too many operations");
      steps.add(new Step(shared.bytes, at, checkedEndOf(shared.bytes, at, shared.end())));
    }
    return steps;
  }

  private static void requireFewFields(List<Step> steps) {
    long count = 0;
    try {
      for (Step step : steps) {
        count =
            step.isCommit()
                ? step.commit.countFields(count)
                : FieldCount.count(step.body(), Operation.getDescriptor(), count);
      }
    } catch (IOException e) {
      throw new UnreadableRecordException("a batch cannot be decoded: " + e.getMessage(), e);
    }
  }

  static boolean isText(byte[] bytes, int from, int to) {
    int allBits = 0;
    for (int i = from; i < to; i++) {
      allBits |= bytes[i];
    }
    return allBits >= 0 || UnsafeByteOperations.unsafeWrap(bytes, from, to - from).isValidUtf8();
  }

  /**
   * The operations of one batch, in an array that the batch then shares. The next batch may go on
   * in the rest of that array, since nothing that is finished is ever written again.
   */
  public static final class Builder {
    private PartBuffer out;

    /** Where the batch starts in the array, and where its last finished operation ends. */
    private int start;

    private int finishedBytes;
    private int count;

    public Builder(int expectedBytes) {
      out = new PartBuffer(expectedBytes);
    }

    /** For a batch that has been built. The next gets a new array unless so many bytes are left. */
    public void startNext(int leastBytes, int newBytes) {
      if (out.bytes.length - finishedBytes < leastBytes) {
        out = new PartBuffer(newBytes);
        finishedBytes = 0;
      }
      start = finishedBytes;
      count = 0;
    }

    /** Makes room at once, so that a large commit is not copied as it grows. */
    public void expect(int moreBytes) {
      if (moreBytes > out.bytes.length - finishedBytes) {
        // The earlier batches stay behind.
        out = new PartBuffer(Arrays.copyOfRange(out.bytes, start, finishedBytes), size());
        finishedBytes -= start;
        start = 0;
        out.reserve(moreBytes);
      }
    }

    /** The commit counts once it is given to {@link #endCommit}. Anything else drops it. */
    public Commit.Builder beginCommit(String object) {
      begin();
      out.addCounted(object);
      return new Commit.Builder(out);
    }

    public Commit endCommit(Commit.Builder begun) {
      Commit commit = begun.build();
      end(COMMIT);
      return commit;
    }

    public Builder add(String object, Commit commit) {
      begin();
      out.addCounted(object);
      out.add(commit.toByteString());
      return end(COMMIT);
    }

    public Builder add(Operation operation) {
      begin();
      out.add(operation);
      return end(OTHER);
    }

    public Builder add(Step step) {
      begin();
      out.add(step.bytes, step.start + HEADER_BYTES, step.end);
      return end(step.isCommit() ? COMMIT : OTHER);
    }

    private void begin() {
      out.size = finishedBytes;
      var _ = out.begin(0);
    }

    private Builder end(int kind) {
      out.end(finishedBytes, kind);
      finishedBytes = out.size;
      count++;
      return this;
    }

    public int count() {
      return count;
    }

    public int size() {
      return finishedBytes - start;
    }

    public ByteString build() {
      return UnsafeByteOperations.unsafeWrap(out.bytes, start, size());
    }
  }
}
