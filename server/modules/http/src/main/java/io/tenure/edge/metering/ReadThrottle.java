package io.tenure.edge.metering;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.tenure.edge.metering.BacklogQueue.Line;
import java.util.function.Supplier;

/**
 * Backpressure for one connection's input. It decides when the socket is read, and when the decoder
 * behind it may take its next step.
 *
 * <p>Not reading the socket is not enough. One read can bring thousands of requests, which take
 * fifty times as much memory once they are decoded, and Netty reads to the end as soon as a client
 * has closed its side. So what has been read stays in the decoder's buffer, as a <em>backlog</em>,
 * until it is wanted. A connection also takes only so many steps before the loop turns to others.
 */
public final class ReadThrottle extends ChannelDuplexHandler {
  /** Tells the handlers behind that all which has been read has now been decoded. */
  public record BacklogEnded() {}

  /** A step is about one request or frame. */
  private static final int STEPS_PER_TURN = 64;

  /** Some steps are dear, such as a request with many headers. */
  private static final long TURN_NANOS = 500_000;

  /** Enough for the frames that open a connection of HTTP/2, and for an ordinary request. */
  private static final int UNTIMED_STEPS = 12;

  private final BacklogQueue queue;
  private ChannelHandlerContext context;
  private Supplier<Line> line = () -> Line.PIPELINING;
  private boolean isWanted = true;
  private boolean hasBacklog;
  private int steps;
  private boolean hasBegunRequest;
  private long turnBeganNanos;
  private boolean isInTurn;
  private boolean hasInputEnded;

  /** The handlers behind learn that the input has ended only after the backlog. */
  private boolean owesEnd;

  /** Decrypts the records of TLS that wait for a turn. It is null if none do. */
  private Runnable deferredRecords;

  public ReadThrottle(BacklogQueue queue) {
    this.queue = queue;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  /** Says whether more input is wanted. The backlog is never decoded within this call. */
  public void setWanted(boolean isWanted) {
    boolean isAsBefore = isWanted && this.isWanted && !hasBacklog();
    this.isWanted = isWanted;
    if (!isInTurn && !isAsBefore) {
      adjust();
    }
  }

  /**
   * A decoder asks this before each step. After a no, it is called again when it may go on. The
   * first steps of a turn are not timed unless they begin a second request, so that a client with
   * one ordinary request never has to queue for lack of time.
   */
  public boolean mayDecode(boolean beginsRequest) {
    turnBeganNanos = steps == 0 ? nowNanos() : turnBeganNanos;
    hasBacklog |= !isWanted || ++steps > STEPS_PER_TURN;
    if (steps > UNTIMED_STEPS || (beginsRequest && hasBegunRequest)) {
      hasBacklog |= nowNanos() - turnBeganNanos > TURN_NANOS;
    }
    hasBegunRequest |= beginsRequest;
    return !hasBacklog;
  }

  private long nowNanos() {
    return context.channel().eventLoop().ticker().nanoTime();
  }

  /** The task is run in a later turn, once all that is decrypted has been decoded. */
  void deferRecords(Runnable decrypt) {
    deferredRecords = decrypt;
    adjust();
  }

  boolean hasDeferredRecords() {
    return deferredRecords != null;
  }

  /** Whatever else has come waits for the next turn. */
  public void yieldTurn() {
    steps = STEPS_PER_TURN;
  }

  private void endTurn() {
    steps = 0;
    hasBegunRequest = false;
  }

  /** For a connection that no longer speaks HTTP/1.1. */
  public void chooseLineBy(Supplier<Line> choice) {
    line = choice;
  }

  Line line() {
    return line.get();
  }

  boolean isWanted() {
    return isWanted;
  }

  public boolean hasBacklog() {
    return hasBacklog || hasDeferredRecords();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    context.fireChannelRead(message);
    adjust();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    endTurn();
    context.fireChannelReadComplete();
  }

  /** A decoder asks for more whenever it has half a message, though reading has been stopped. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      owesEnd = true;
      adjust();
      passOnEnd();
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    queue.remove(this);
  }

  private void adjust() {
    context.channel().config().setAutoRead(isWanted && !hasBacklog() && !hasInputEnded);
    if (isWanted && hasBacklog()) {
      queue.add(this, context.channel().eventLoop());
    }
  }

  void takeTurn() {
    if (isWanted && context.channel().isActive()) {
      hasBacklog = false;
      endTurn();
      isInTurn = true;
      context.fireChannelRead(Unpooled.EMPTY_BUFFER);
      isInTurn = false;
      endTurn();
      if (isWanted && !hasBacklog && hasDeferredRecords()) {
        Runnable decrypt = deferredRecords;
        deferredRecords = null;
        decrypt.run();
      }
      adjust();
      passOnEnd();
      if (!hasBacklog()) {
        context.fireUserEventTriggered(new BacklogEnded());
      }
    }
  }

  private void passOnEnd() {
    if (owesEnd && !hasBacklog()) {
      owesEnd = false;
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }
}
