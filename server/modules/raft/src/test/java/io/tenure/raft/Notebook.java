package io.tenure.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Machine;
import io.tenure.wire.Address;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * A machine that keeps every entry as a numbered line, so that a gap or a repeat shows. It drops
 * trailing spaces, with which a test can make the log long and keep the state small.
 */
final class Notebook implements Machine {
  private static final byte[] LINES = {'n'};

  final Parts parts;
  final List<String> lines = new CopyOnWriteArrayList<>();
  volatile String leader = "";

  /** The last term in which it has led. */
  volatile long ledTerm;

  private final Consumer<String> beforeApplying;

  Notebook(Parts parts, Consumer<String> beforeApplying) {
    this.parts = parts;
    this.beforeApplying = beforeApplying;
    parts
        .table()
        .scan(
            LINES,
            key(0),
            key(Integer.MAX_VALUE),
            false,
            (_, line) -> lines.add(new String(line, UTF_8)));
  }

  void propose(String line) {
    parts.loop().execute(() -> parts.log().propose(ByteString.copyFromUtf8(line)));
  }

  /** Drops the line if it has begun to lead a later term by then. */
  void proposeInTerm(long term, String line) {
    parts
        .loop()
        .execute(
            () -> {
              if (ledTerm == term) {
                parts.log().propose(ByteString.copyFromUtf8(line));
              }
            });
  }

  @Override
  public void apply(long index, ByteString entry) {
    beforeApplying.accept(entry.toStringUtf8());
    String line = entry.toStringUtf8().stripTrailing();
    parts.table().putIn(LINES, key(lines.size()), line.getBytes(UTF_8));
    parts.table().commit(index);
    lines.add(line);
  }

  @Override
  public void leaderChanged(String leader, long term) {
    this.leader = leader;
    if (leader.equals(parts.node())) {
      ledTerm = term;
    }
  }

  /** Echoes. */
  @Override
  public void receive(Address from, Message message) {
    parts.outbox().send(from, message);
  }

  private static byte[] key(int line) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(line).array();
  }
}
