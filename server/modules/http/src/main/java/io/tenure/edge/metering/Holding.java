package io.tenure.edge.metering;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.tenure.net.DirectSocket;
import java.util.Map;

/**
 * Counts the part of the {@link Holdings} that belongs to one connection, or to one stream of
 * HTTP/2. It comes before any decoder but that of TLS. It counts four things:
 *
 * <ul>
 *   <li>the buffers in which decoders keep what they have not decoded yet;
 *   <li>what has been <em>gathered</em>: the decoded parts of the next request or message;
 *   <li>what is <em>kept</em> for longer, such as the request of a socket that waits for its seat;
 *   <li>what has been written, and is not yet sent.
 * </ul>
 */
public final class Holding extends ChannelDuplexHandler
    implements Holdings.Holder, DirectSocket.Pipeline {
  /** Tells the handlers behind it to drop what they have gathered, and to refuse the client. */
  public record Shed() {}

  /** The records of a part of a message, or of a write that waits, however small that is. */
  public static final int PART_OVERHEAD_BYTES = 320;

  /** The records of a header, beside its name and value. */
  public static final int HEADER_OVERHEAD_BYTES = 160;

  /** No decoder gathers more. Beyond it, a body that is too large is being skipped. */
  private static final int MOST_GATHERED_BYTES = 8 << 20;

  private static final double LEAST_UPLOAD_BYTES_PER_SECOND = 128 << 10;

  /** It comes just before this handler. */
  public final ReadThrottle throttle;

  private final DecoderMeter decoderMeter = new DecoderMeter();
  private final int baseBytes;
  private final Holdings holdings;
  private Holdings.Job job = Holdings.Job.NONE;
  private Channel channel;
  private DirectSocket direct = DirectSocket.NONE;
  private long undecodedBytes;
  private long gatheredBytes;
  private long keptBytes;
  private long unsentBytes;
  private int unsentWrites;
  private int borrowedValues;
  private long smallInputNanos;
  private boolean isReading;
  private boolean isHolding;
  private boolean isShed;
  private boolean isEncrypted;

  public Holding(Holdings holdings) {
    this(holdings, 0);
  }

  public Holding(Holdings holdings, int baseBytes) {
    this.baseBytes = baseBytes;
    this.holdings = holdings;
    this.throttle = new ReadThrottle(holdings.backlogs);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    direct = DirectSocket.of(channel);
    context.pipeline().addBefore(context.name(), null, throttle);
    channel.closeFuture().addListener(_ -> dropInput(context));
  }

  public DirectSocket direct() {
    return direct;
  }

  @Override
  public boolean holdsNoInput() {
    return !isShed
        && !isReading
        && undecodedBytes + gatheredBytes + keptBytes == 0
        && !throttle.hasBacklog()
        && hasNoHandlerForStart();
  }

  @Override
  public boolean holdsNoOutput() {
    return !isShed && !hasUnsentBytes() && hasNoHandlerForStart();
  }

  private boolean hasNoHandlerForStart() {
    return channel.pipeline().get(Handlers.AtStart.class) == null;
  }

  /** What a closed connection holds is not counted, so it must not wait for Netty's cleanup. */
  private void dropInput(ChannelHandlerContext context) {
    decoderMeter.connectionClosed(context);
    Handlers.OfBody body = channel.pipeline().get(Handlers.OfBody.class);
    if (body != null) {
      body.drop();
    }
  }

  /** Counts the buffer of this decoder from now on, in place of any earlier one's. */
  public <D extends ByteToMessageDecoder> D metered(D decoder) {
    undecodedBytes = 0;
    decoder.setCumulator(decoderMeter);
    return decoder;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isShed) {
      ReferenceCountUtil.release(message);
      return;
    }
    if (!job.equals(Holdings.Job.NONE) && inputBytes() <= Holdings.SMALL_BYTES) {
      smallInputNanos = holdings.nanoTime();
    }
    if (message instanceof ByteBuf bytes) {
      isReading |= bytes.isReadable();
    } else {
      isReading = true;
      gather(sizeOf(message) + PART_OVERHEAD_BYTES);
    }
    undecodedBytes = decoderMeter.read(context, message);
    report();
  }

  /**
   * Roughly what a read takes in memory. A connection reads bytes, and a stream of HTTP/2 reads
   * frames, which may have been far smaller while they were compressed.
   */
  public static int sizeOf(Object read) {
    if (read instanceof ByteBuf buffer) {
      return buffer.readableBytes();
    }
    int bytes = read instanceof Http2DataFrame data ? data.content().readableBytes() : 0;
    if (read instanceof Http2HeadersFrame head) {
      for (Map.Entry<CharSequence, CharSequence> header : head.headers()) {
        bytes += header.getKey().length() + header.getValue().length() + HEADER_OVERHEAD_BYTES;
      }
    }
    return bytes;
  }

  /** Counts a decoded part of the next request or message, until that is {@link #taken}. */
  public void gather(int bytes) {
    gatheredBytes = Math.min(gatheredBytes + bytes, MOST_GATHERED_BYTES);
  }

  /** The same for a fragment of a WebSocket's message, of which none is ever skipped. */
  public void gatherFragment(int bytes) {
    gatheredBytes += bytes;
  }

  /** What was gathered has become a call, and is counted among the lane's from here on. */
  public void taken() {
    isReading = false;
    gatheredBytes = 0;
    if (isHolding && !throttle.hasBacklog() && !hasUnsentBytes()) {
      // A client that gets its requests through, and takes its answers, does not dawdle.
      holdings.renew(this);
    }
    reportLess();
  }

  /** The connection is spared together with this job, which uses it. */
  public void serve(Holdings.Job job) {
    this.job = job;
  }

  @Override
  public Holdings.Job job() {
    return job;
  }

  /** Whether a large message is arriving, and has so far come fast enough. */
  public boolean isReceivingSteadily() {
    double seconds = (holdings.nanoTime() - smallInputNanos) / 1e9;
    return isHolding
        && inputBytes() > Math.max(Holdings.SMALL_BYTES, seconds * LEAST_UPLOAD_BYTES_PER_SECOND);
  }

  private long inputBytes() {
    return undecodedBytes + gatheredBytes;
  }

  /** Whether bytes have come since the last request was taken. */
  public boolean isReading() {
    return isReading;
  }

  /** Whether nothing has come that is not yet taken, and all answers have left. */
  public boolean isIdle() {
    return !isReading && !throttle.hasBacklog() && !hasUnsentBytes();
  }

  /** Counts bytes that outlast a request's reading, or with a negative number gives them back. */
  public void keep(long changeBytes) {
    keptBytes += changeBytes;
    if (changeBytes < 0) {
      reportLess();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    context.write(message, countWrite(message, promise));
  }

  /**
   * Counts what a write takes beside its content, and returns the promise to write it with. Its
   * buffer may be larger than it needs, which one write at a time can afford.
   */
  ChannelPromise countWrite(Object message, ChannelPromise promise) {
    int spareBytes =
        unsentWrites > 0 && message instanceof ByteBuf buffer ? buffer.maxFastWritableBytes() : 0;
    int bytes = PART_OVERHEAD_BYTES + spareBytes;
    unsentWrites++;
    direct.noteWriteInPipeline();
    addUnsent(bytes);
    return promise
        .unvoid()
        .addListener(
            _ -> {
              unsentWrites--;
              addUnsent(-bytes);
            });
  }

  /** Whether the connection may copy so much more to send. It may be shed by asking. */
  public boolean hasRoomToSend(int bytes) {
    long allBytes = unsentBytes + bytes;
    return !isShed
        && (allBytes <= Holdings.SMALL_BYTES || holdings.makeRoomFor(this, allBytes))
        && !isShed;
  }

  /** Counts bytes that wait to be sent, or with a negative number those that have left. */
  public void addUnsent(long changeBytes) {
    unsentBytes += changeBytes;
    if (changeBytes < 0) {
      reportLess();
    }
  }

  public long unsentBytes() {
    return unsentBytes;
  }

  /** See {@link Holdings#borrow}. */
  public ByteBuf borrow(ByteString value) {
    isEncrypted |= channel.pipeline().get(SslHandler.class) != null;
    int ownBytes = ownBytesFor(value);
    ByteBuf buffer =
        ownBytes == 0 || holdings.makeRoomFor(ownBytes)
            ? holdings.borrow(value, channel.alloc())
            : null;
    if (buffer != null) {
      borrowedValues++;
      unsentBytes += ownBytes;
    }
    return buffer;
  }

  public void giveBack(ByteString value) {
    borrowedValues--;
    unsentBytes -= ownBytesFor(value);
    holdings.giveBack(value);
    reportLess();
  }

  /** A connection that encrypts makes a copy of its own even of a shared value. */
  private int ownBytesFor(ByteString value) {
    return isEncrypted ? value.size() : 0;
  }

  public boolean hasUnsentBytes() {
    return unsentBytes > 0 || borrowedValues > 0;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    release();
  }

  @Override
  public int baseBytes() {
    return baseBytes;
  }

  @Override
  public boolean awaitsAnswer() {
    Handlers.OfRequests connection = channel.pipeline().get(Handlers.OfRequests.class);
    return connection != null && connection.awaitsAnswer() && !connection.awaitsTokenCheck();
  }

  @Override
  public void shed() {
    // If earlier requests or answers are still waiting, a refusal would only queue behind them.
    boolean keepsUp = !hasUnsentBytes() && throttle.isWanted() && !awaitsAnswer();
    boolean canBeRefused =
        keepsUp && !isShed && channel.pipeline().get(Handlers.OfRequests.class) != null;
    isShed = true;
    direct.bypass(this, null);
    undecodedBytes = 0;
    gatheredBytes = 0;
    release();
    // A WebSocket does not wait for its close frame to leave, so it can always try.
    if (canBeRefused || channel.pipeline().get(Handlers.OfWebSocket.class) != null) {
      channel.pipeline().fireUserEventTriggered(new Shed());
    }
    if (!canBeRefused) {
      abort();
    }
  }

  /** Closes past TLS and HTTP/2, which would first wait for what they have to send. */
  private void abort() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  /** To be called after a flush, which mostly leaves nothing to count. It may shed connections. */
  public void report() {
    if (holdsAnything()) {
      isHolding = true;
      holdings.hold(this, heldBytes());
    } else {
      release();
    }
  }

  /** Giving something back sheds nobody, so it is safe in any callback. */
  private void reportLess() {
    if (!holdsAnything()) {
      release();
    } else if (isHolding) {
      holdings.count(this, heldBytes());
    }
  }

  private boolean holdsAnything() {
    return (heldBytes() > 0 || borrowedValues > 0) && channel.isActive();
  }

  private long heldBytes() {
    return baseBytes + undecodedBytes + gatheredBytes + keptBytes + unsentBytes;
  }

  private void release() {
    if (isHolding) {
      isHolding = false;
      holdings.release(this);
    }
  }
}
