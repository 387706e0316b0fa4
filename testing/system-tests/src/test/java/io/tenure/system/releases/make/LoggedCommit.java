package io.tenure.system.releases.make;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A commit in an old release's log. Before a618a64b it was a protobuf message, and since then it is
 * packed as {@code Operations} describes.
 *
 * @param writes by key. A deletion has no value
 */
record LoggedCommit(String object, long sequence, Map<ByteString, Optional<ByteString>> writes) {
  private static final int COMMIT = 1;
  private static final int WRITE = 1;
  private static final int DELETE = 2;
  private static final int KIND_BITS = 4;

  private record Part(int kind, ByteBuffer body) {}

  static List<LoggedCommit> allIn(Fields batch) {
    List<LoggedCommit> commits = new ArrayList<>();
    for (Fields operation : batch.messages(3)) {
      operation.messages(3).forEach(it -> commits.add(of(operation.bytes(1).toStringUtf8(), it)));
    }
    for (Part operation : partsOf(batch.bytes(10).asReadOnlyByteBuffer())) {
      if (operation.kind() == COMMIT) {
        commits.add(unpack(operation.body()));
      }
    }
    return commits;
  }

  private static LoggedCommit of(String object, Fields commit) {
    Map<ByteString, Optional<ByteString>> writes = new HashMap<>();
    for (Fields write : commit.messages(3)) {
      writes.put(write.bytes(1), Optional.of(write.bytes(2)).filter(_ -> write.has(2)));
    }
    return new LoggedCommit(object, commit.number(2), writes);
  }

  private static LoggedCommit unpack(ByteBuffer commit) {
    String object = counted(commit).toStringUtf8();
    long sequence = commit.position(commit.position() + Long.BYTES).getLong();
    Map<ByteString, Optional<ByteString>> writes = new HashMap<>();
    for (Part part : partsOf(commit)) {
      if (part.kind() == WRITE) {
        writes.put(counted(part.body()), Optional.of(ByteString.copyFrom(part.body())));
      } else if (part.kind() == DELETE) {
        writes.put(ByteString.copyFrom(part.body()), Optional.empty());
      }
    }
    return new LoggedCommit(object, sequence, writes);
  }

  private static ByteString counted(ByteBuffer bytes) {
    return ByteString.copyFrom(bytes, bytes.getInt());
  }

  private static List<Part> partsOf(ByteBuffer bytes) {
    List<Part> parts = new ArrayList<>();
    for (bytes.order(LITTLE_ENDIAN); bytes.hasRemaining(); ) {
      int header = bytes.getInt();
      int length = (header >>> KIND_BITS) - Integer.BYTES;
      ByteBuffer body = bytes.slice(bytes.position(), length).order(LITTLE_ENDIAN);
      parts.add(new Part(header & ((1 << KIND_BITS) - 1), body));
      bytes.position(bytes.position() + length);
    }
    return parts;
  }
}
