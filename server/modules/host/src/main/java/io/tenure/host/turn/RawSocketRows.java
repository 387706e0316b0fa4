package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import io.tenure.runtime.RawSocketState;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.RawBatches;
import io.tenure.wire.RawCalls;
import io.tenure.wire.SocketIds;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * An object's raw sockets, as rows of one turn. So they are rolled back and saved as all state is.
 *
 * <p>A socket's row has the id of its stream, and once it has closed, why. The row stays until the
 * object has heard of that. A socket is open while it has not closed and its stream lasts.
 *
 * @param streams the ids of those that last
 */
public record RawSocketRows(Turn turn, Set<Long> streams, boolean isAdmitting)
    implements RawSocketState {
  private static final ByteString END = StateKeys.RAW_ATTACHMENT;

  public RawSocketRows(Turn turn, Set<Long> streams) {
    this(turn, streams, /* isAdmitting= */ false);
  }

  public void add(long socket, long stream) {
    turn.put(keyOf(socket), RawCalls.bytesOf(stream));
  }

  /** For a new socket. No earlier release can have begun the turn that tells of its close. */
  public void noteNewIds(long socket) {
    turn.put(newIdsKeyOf(socket), ByteString.EMPTY);
  }

  /** Whether that turn draws its random ids from the new half of the secret. */
  public boolean hasNewIds(long socket) {
    return turn.get(newIdsKeyOf(socket)) != null;
  }

  /** Returns 0 unless the socket is open. */
  public long streamOf(long socket) {
    return streams.isEmpty() ? 0 : streamIn(turn.get(keyOf(socket)));
  }

  private long streamIn(ByteString row) {
    long stream = row != null && row.size() == Long.BYTES ? RawCalls.longAt(row, 0) : 0;
    return streams.contains(stream) ? stream : 0;
  }

  /** Null if the socket is open, or has no row. */
  public RawCalls.Closing closingOf(long socket) {
    ByteString row = turn.get(keyOf(socket));
    return row == null || streamIn(row) != 0
        ? null
        : RawCalls.Closing.in(row.substring(Math.min(Long.BYTES, row.size())));
  }

  /** It reads nothing. */
  public void markClosed(long socket, long stream, RawCalls.Closing why) {
    turn.put(keyOf(socket), RawCalls.bytesOf(stream).concat(why.toBytes()));
  }

  /** It reads nothing. */
  public void remove(long socket, boolean hasNewIds) {
    if (hasNewIds) {
      turn.delete(newIdsKeyOf(socket));
    }
    turn.delete(keyOf(socket));
    turn.delete(attachmentKeyOf(socket));
  }

  /**
   * Looks at up to so many rows from this key on, and names each socket that is not open.
   *
   * @return the key at which to go on, or null at the end
   */
  public ByteString findClosed(ByteString from, int mostRows, LongConsumer closed) {
    var rows = turn.range(from, END, mostRows, /* downwards= */ false);
    rows.stream()
        .filter(row -> streamIn(row.getValue()) == 0)
        .forEach(row -> closed.accept(socketIn(row.getKey())));
    return rows.size() < mostRows
        ? null
        : rows.getLast().getKey().concat(ByteString.copyFrom(new byte[1]));
  }

  @Override
  public List<String> open() {
    List<String> open = new ArrayList<>();
    if (!streams.isEmpty()) {
      for (var row : turn.range(StateKeys.RAW_SOCKET, END, Integer.MAX_VALUE, false)) {
        if (streamIn(row.getValue()) != 0) {
          open.add(SocketIds.format(socketIn(row.getKey())));
        }
      }
    }
    return open;
  }

  @Override
  public void send(Collection<String> sockets, boolean isText, ByteString message) {
    RawBatches.Kind kind = isText ? RawBatches.Kind.TEXT : RawBatches.Kind.BYTES;
    // Ids begin with their lane, so sorting brings the sockets of a stream together.
    var ids = new long[sockets.size()];
    int count = 0;
    for (String socket : sockets) {
      ids[count++] = idOf(socket);
    }
    Arrays.sort(ids);
    long stream = 0;
    count = 0;
    long previous = 0;
    for (int i = 0; i < ids.length; i++) {
      long id = ids[i];
      long next = id == previous ? 0 : streamOf(id);
      previous = id;
      if (next != 0 && next != stream && count > 0) {
        output(stream, RawBatches.frame(kind, ids, count, message), 0);
        count = 0;
      }
      if (next != 0) {
        stream = next;
        ids[count++] = id;
      }
    }
    if (count > 0) {
      output(stream, RawBatches.frame(kind, ids, count, message), 0);
    }
  }

  @Override
  public void close(String socket, int code, String reason) {
    long id = idOf(socket);
    long stream = streamOf(id);
    if (stream != 0) {
      var why = new RawCalls.Closing(code, reason);
      markClosed(id, stream, why);
      output(
          stream, RawBatches.frame(RawBatches.Kind.CLOSE, new long[] {id}, 1, why.toBytes()), id);
    }
  }

  @Override
  public void acceptSubprotocol(String socket, String subprotocol) {
    long[] id = {idOf(socket)};
    ByteString name = ByteString.copyFromUtf8(subprotocol);
    output(streamOf(id[0]), RawBatches.frame(RawBatches.Kind.SUBPROTOCOL, id, 1, name), 0);
  }

  private void output(long stream, ByteString frame, long closed) {
    if (turn.isStep()) {
      // A later owner may commit this step, and will then have its writes but not its frames.
      voidStreams(turn);
    }
    turn.addOutput(new SocketOutput.Raw(stream, frame, closed));
  }

  /** Has all raw sockets close with the turn's commit, unless that comes with frames for some. */
  public static void voidStreams(Turn turn) {
    turn.put(StateKeys.RAW_STREAMS, ByteString.EMPTY);
  }

  public static boolean voidsStreams(Turn turn) {
    ByteString written = turn.isPlain() ? null : turn.writtenValueOf(StateKeys.RAW_STREAMS);
    return written != null && written.isEmpty();
  }

  @Override
  public ByteString attachmentOf(String socket) {
    return turn.get(attachmentKeyOf(idOf(socket)));
  }

  @Override
  public void setAttachment(String socket, ByteString json) {
    long id = idOf(socket);
    if (streamOf(id) == 0) {
      return;
    } else if (json == null) {
      turn.delete(attachmentKeyOf(id));
    } else {
      turn.put(attachmentKeyOf(id), json);
    }
  }

  /** No socket has the id 0. */
  private static long idOf(String socket) {
    return SocketIds.parseOrZero(socket);
  }

  private static long socketIn(ByteString key) {
    return RawCalls.longAt(key, StateKeys.RAW_SOCKET.size());
  }

  private static ByteString keyOf(long socket) {
    return StateKeys.RAW_SOCKET.concat(RawCalls.bytesOf(socket));
  }

  private static ByteString newIdsKeyOf(long socket) {
    return attachmentKeyOf(socket).concat(ByteString.copyFrom(new byte[1]));
  }

  private static ByteString attachmentKeyOf(long socket) {
    return StateKeys.RAW_ATTACHMENT.concat(RawCalls.bytesOf(socket));
  }
}
