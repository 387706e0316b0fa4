package io.tenure.bench.drive;

import io.netty.buffer.ByteBuf;
import java.net.URI;
import java.util.Arrays;

/**
 * The bytes of one connection, which belongs to one lane.
 *
 * <p>A lane has thousands of connections, and each has left the processor's cache by its next use.
 * So a link has no codecs of Netty's, whose dozens of objects made the generator the limit of a
 * failover. See journal/failover-at-full-size.md.
 */
abstract class Link {
  /** It is never called from within a call of its own to the link. */
  interface Listener {
    void connected();

    /**
     * Takes whole messages from the start, and returns where the first that is not whole begins.
     */
    int read(byte[] bytes, int length);

    /** It comes once, and last. {@code refusal} is null unless it never connected. */
    void closed(Throwable refusal);
  }

  final Lane lane;
  final Listener listener;
  private boolean isClosed;

  /** The start of a message, or null. */
  private byte[] rest;

  private int restLength;

  Link(Lane lane, Listener listener) {
    this.lane = lane;
    this.listener = listener;
  }

  static Link open(Lane lane, URI edge, Listener listener) {
    return EpollLink.reaches(edge)
        ? new EpollLink(lane, edge, listener)
        : new NettyLink(lane, edge, listener);
  }

  /** Sends a copy of the readable bytes, unless it has been closed. */
  abstract void write(ByteBuf bytes);

  /** See {@link Transport#keepPathOpen}. */
  abstract void keepPathOpen();

  abstract void release();

  public final void close() {
    end(/* refusal= */ null);
  }

  final boolean isClosed() {
    return isClosed;
  }

  final void end(Throwable refusal) {
    if (!isClosed) {
      isClosed = true;
      release();
      if (!lane.loop().isShuttingDown()) {
        lane.loop().execute(() -> listener.closed(refusal));
      }
    }
  }

  final void arrived(byte[] bytes, int length) {
    if (rest == null) {
      keep(bytes, listener.read(bytes, length), length);
    } else if (restLength + length > Transport.LARGEST_ANSWER_BYTES) {
      lane.troubled("an answer is too large");
      close();
    } else {
      if (restLength + length > rest.length) {
        rest = Arrays.copyOf(rest, 2 * (restLength + length));
      }
      System.arraycopy(bytes, 0, rest, restLength, length);
      restLength += length;
      int taken = listener.read(rest, restLength);
      if (taken > 0) {
        keep(rest, taken, restLength);
      }
    }
  }

  private void keep(byte[] bytes, int from, int to) {
    rest = from == to ? null : Arrays.copyOfRange(bytes, from, to);
    restLength = to - from;
  }
}
