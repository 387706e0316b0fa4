package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.payload.StreamCalls;
import io.tenure.payload.StreamCalls.Credit;
import io.tenure.payload.StreamCalls.Piece;
import io.tenure.payload.StreamCalls.Sequel;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The body of one HTTP response, on its way from an effect to an edge. See {@link StreamCalls}.
 *
 * <p>Each piece leaves as the direct message of a turn that runs no code, and so passes the output
 * gate behind all that the effect has done before. Nothing of a stream is stored. It ends with its
 * activation, and the edge then breaks the response off.
 */
final class ResponseStream {
  /** The effect waits while more than this has yet to leave. No piece is larger. */
  private static final int BUFFER_BYTES = 128 << 10;

  private static final long MOST_SILENCE_NANOS = StreamCalls.RENEWAL.multipliedBy(3).toNanos();
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final OutboxDispatcher outbox;
  private final ArrayDeque<CompletableFuture<Boolean>> waitingWriters = new ArrayDeque<>(1);
  private final ArrayDeque<ByteString> unsent = new ArrayDeque<>(1);
  private long writtenBytes;
  private long sentBytes;
  private Sequel sequel = Sequel.MORE;

  /** Null until an edge has asked for the body. */
  private Credit credit;

  private long heardNanos;
  private boolean isSending;
  private boolean isOver;

  ResponseStream(OutboxDispatcher outbox) {
    this.outbox = outbox;
    this.heardNanos = outbox.context.nanoTime();
  }

  /** Whether it has been sent to its end, or has lost its reader. */
  boolean isOver() {
    return isOver;
  }

  /** Returns false unless this is its reader. */
  boolean take(Credit given) {
    if (isOver || (credit != null && credit.seat() != given.seat())) {
      return false;
    }
    heardNanos = outbox.context.nanoTime();
    if (given.upToOffset() == StreamCalls.NO_MORE) {
      abandon();
    } else if (credit == null || given.upToOffset() > credit.upToOffset()) {
      credit = given;
      sendMore();
    }
    return true;
  }

  void write(ByteString bytes, CompletableFuture<Boolean> answer) {
    if (isOver || sequel != Sequel.MORE) {
      answer.complete(false);
      return;
    }
    if (!bytes.isEmpty()) {
      unsent.add(bytes);
      writtenBytes += bytes.size();
    }
    waitingWriters.add(answer);
    releaseWriters();
    sendMore();
  }

  /** The effect will run again, and would repeat what it has written. */
  void breakIfBegun() {
    if (writtenBytes > 0) {
      finish(Sequel.BREAK);
    }
  }

  /** What has been written is still sent. */
  void finish(Sequel how) {
    if (sequel == Sequel.MORE) {
      sequel = how;
      sendMore();
    }
  }

  void tick() {
    if (outbox.context.nanoTime() - heardNanos > MOST_SILENCE_NANOS) {
      abandon();
    }
  }

  void abandon() {
    isOver = true;
    unsent.clear();
    releaseWriters();
  }

  long bytes() {
    return isOver ? 0 : writtenBytes - sentBytes;
  }

  private void releaseWriters() {
    while (bytes() <= BUFFER_BYTES && !waitingWriters.isEmpty()) {
      waitingWriters.remove().complete(!isOver);
    }
  }

  private void sendMore() {
    if (isSending || isOver || credit == null) {
      return;
    }
    if (unsent.isEmpty() ? sequel != Sequel.MORE : sentBytes < credit.upToOffset()) {
      isSending = true;
      // Later, since the object may be in the middle of a turn.
      outbox.context.loop().execute(() -> outbox.afterBookkeeping(new Sending()::enqueue));
    }
  }

  /** Small writes that have gathered share a piece. */
  private Piece nextPiece() {
    long offset = sentBytes;
    long end = Math.min(Math.min(writtenBytes, credit.upToOffset()), offset + BUFFER_BYTES);
    List<ByteString> parts = new ArrayList<>();
    while (sentBytes < end) {
      ByteString first = unsent.remove();
      int length = (int) Math.min(first.size(), end - sentBytes);
      if (length < first.size()) {
        unsent.addFirst(first.substring(length));
      }
      parts.add(first.substring(0, length));
      sentBytes += length;
    }
    return new Piece(offset, ByteString.copyFrom(parts), unsent.isEmpty() ? sequel : Sequel.MORE);
  }

  private final class Sending implements TurnPlan {
    /** Null until the turn has run. */
    private Piece piece;

    void enqueue() {
      outbox.enqueue("outbox()", this, this::ended);
    }

    @Override
    public Reply.Builder prepare(Turn turn) {
      if (!isOver) {
        piece = piece != null ? piece : nextPiece();
        turn.send(
            new SocketOutput.Message(List.of(SocketIds.format(credit.seat())), piece.encode()));
      }
      return Reply.newBuilder().setStatus(Status.OK);
    }

    private void ended(Reply.Builder reply) {
      if (reply.getStatus() != Status.OK) {
        outbox.context.loop().after(PAUSE.toNanos(), this::enqueue);
      } else if (isOver || piece.sequel() != Sequel.MORE) {
        abandon();
      } else {
        isSending = false;
        releaseWriters();
        sendMore();
      }
    }
  }
}
