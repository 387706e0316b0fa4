package io.tenure.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundInvoker;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * Reads and writes a connection's socket past its Netty pipeline, for as long as the pipeline holds
 * nothing of that connection.
 *
 * <p>A pipeline is about thirty objects. With tens of thousands of connections, each of which is
 * used a few times a second, all of them have left the processor's cache by their next use, and
 * fetching them costs more than anything that they do. Yet they are needed only for what is left
 * over: half a message, a backlog, or bytes that the kernel has no room for. Nearly always a read
 * brings one whole message, and the kernel takes a whole write.
 *
 * <p>So a read is first offered to the {@link Reader}, and only what that leaves goes down the
 * pipeline. A write goes to the kernel, and only its rest goes down the pipeline. Order is kept by
 * one rule for each direction: once any bytes have entered the pipeline, all later ones follow
 * them, until the {@link Pipeline} says that it is empty again. Every limit on memory and time
 * therefore stays in the pipeline, since nothing is ever kept here.
 *
 * <p>It belongs to its channel's loop.
 */
public final class DirectSocket implements EpollIoHandle {
  /** For a channel that is not a socket under epoll. It never reads or writes. */
  public static final DirectSocket NONE = new DirectSocket(null, null, null);

  static final int MOST_READ_BYTES = 8 << 10;

  /** What one record of TLS carries. */
  static final int MOST_WRITTEN_BYTES = 16 << 10;

  private static final AttributeKey<DirectSocket> KEY = AttributeKey.valueOf("direct socket");

  // A record of TLS begins with a byte of type, two of version and two of length.
  private static final byte APPLICATION_DATA = 23;
  private static final int RECORD_LENGTH_OFFSET = 3;
  private static final int RECORD_HEADER_BYTES = 5;

  /** Knows what a channel's handlers hold. It is asked only after they have been used. */
  public interface Pipeline {
    /** Whether no handler has undecoded input, or needs to see the next. */
    boolean holdsNoInput();

    /** Whether no handler has unsent output, or needs to see the next. */
    boolean holdsNoOutput();
  }

  /** The last handler of the pipeline, which takes whole messages. */
  public interface Reader {
    /** Whether its decoders are between two messages. Asked only after they have been used. */
    boolean isBetweenMessages();

    /** Whether it would serve a message at once. Asked before each read. */
    boolean wantsMessage();

    /**
     * Serves whole messages from the start of the buffer, as many as it likes, and leaves the rest
     * unread and unchanged. It must not keep the buffer.
     */
    void readWhole(ByteBuf bytes);
  }

  private final EpollSocketChannel channel;
  private final Socket socket;
  private final DirectIo loop;
  private Pipeline pipeline;

  /** Null while everything goes through the pipeline. */
  private Reader reader;

  /** Null if the connection is not encrypted. */
  private SSLEngine tls;

  private boolean holdsNoInput;
  private boolean holdsNoOutput;

  private DirectSocket(EpollSocketChannel channel, Socket socket, DirectIo loop) {
    this.channel = channel;
    this.socket = socket;
    this.loop = loop;
  }

  static DirectSocket attach(EpollSocketChannel channel, DirectIo loop) {
    var direct = new DirectSocket(channel, (Socket) channel.fd(), loop);
    channel.attr(KEY).set(direct);
    return direct;
  }

  public static DirectSocket of(Channel channel) {
    return channel.hasAttr(KEY) ? channel.attr(KEY).get() : NONE;
  }

  /** With a reader of null, the pipeline is no longer bypassed in either direction. */
  public void bypass(Pipeline pipeline, Reader reader) {
    if (channel != null) {
      this.pipeline = pipeline;
      this.reader = reader;
      holdsNoInput = false;
      holdsNoOutput = false;
    }
  }

  /** The pipeline must call this for every write that enters it. */
  public void noteWriteInPipeline() {
    if (holdsNoOutput) {
      holdsNoOutput = false;
    }
  }

  /** Whether the pipeline has been given no input since it was last known to hold none. */
  public boolean hasIdlePipeline() {
    return holdsNoInput;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    if (((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value() && mayRead()) {
      loop.readSoon(this, registration, event);
    } else {
      leaveToNetty(registration, event);
    }
  }

  private void leaveToNetty(IoRegistration registration, IoEvent event) {
    holdsNoInput = false;
    if (registration.isValid()) {
      netty().handle(registration, event);
    }
  }

  private boolean mayRead() {
    if (reader == null || !reader.wantsMessage() || !socket.isOpen()) {
      return false;
    }
    holdsNoInput =
        holdsNoInput || (pipeline.holdsNoInput() && reader.isBetweenMessages() && mayPassTls());
    return holdsNoInput;
  }

  /** The JDK's engine may ask for a new handshake at any time, which only its handler can do. */
  private boolean mayPassTls() {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    tls = handler == null ? null : handler.engine();
    return handler == null
        || (tls instanceof ReferenceCountedOpenSslEngine && handler.handshakeFuture().isSuccess());
  }

  /**
   * Reads to that address, and returns how many bytes it has read. If that is none, as at the end
   * of the input, the event has been dealt with.
   */
  int receive(long address, IoRegistration registration, IoEvent event) {
    try {
      int bytes = mayRead() ? socket.recvAddress(address, 0, MOST_READ_BYTES) : 0;
      if (bytes > 0) {
        return bytes;
      }
      leaveToNetty(registration, event);
    } catch (Throwable failure) {
      fail(failure);
    }
    return 0;
  }

  /** Serving the connections before it may have closed this one, or made it want no more. */
  void serve(ByteBuffer received) {
    try {
      if (!mayRead() || (tls != null && !isOneRecord(received))) {
        passOn(received, channel.pipeline());
      } else if (tls != null) {
        decrypt(received);
      } else if (!offer(received)) {
        passOn(received, channel.pipeline());
      }
    } catch (Throwable failure) {
      fail(failure);
    }
  }

  /** The pipeline treats whatever its handlers throw in the same way. */
  private void fail(Throwable failure) {
    holdsNoInput = false;
    channel.pipeline().fireExceptionCaught(failure);
  }

  private static boolean isOneRecord(ByteBuffer bytes) {
    int start = bytes.position();
    return bytes.remaining() > RECORD_HEADER_BYTES
        && bytes.get(start) == APPLICATION_DATA
        && bytes.getChar(start + RECORD_LENGTH_OFFSET) == bytes.remaining() - RECORD_HEADER_BYTES;
  }

  private void decrypt(ByteBuffer record) throws SSLException {
    ByteBuffer plain = loop.decrypted.clear();
    SSLEngineResult result = tls.unwrap(record, plain);
    if (result.getStatus() != SSLEngineResult.Status.CLOSED && record.hasRemaining()) {
      throw new SSLException("a record was not decrypted: " + result);
    }
    if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
      // TLS has a message of its own to send, such as its answer to close_notify.
      channel.flush();
    }
    if (plain.flip().hasRemaining() && !offer(plain)) {
      passOn(plain, channel.pipeline().context(SslHandler.class));
    }
  }

  /** Returns whether the reader has taken all. Otherwise the buffer is left with the rest. */
  private boolean offer(ByteBuffer bytes) {
    ByteBuf input = loop.input.setIndex(0, bytes.remaining());
    bytes.get(bytes.position(), input.array(), 0, bytes.remaining());
    reader.readWhole(input);
    bytes.position(bytes.position() + input.readerIndex());
    assert poison(input);
    return !bytes.hasRemaining();
  }

  /** For assertions. It overwrites a buffer that is to be reused, in case anybody has kept it. */
  public static boolean poison(ByteBuf used) {
    for (int i = 0; i < used.writerIndex(); i++) {
      used.setByte(i, 0xfe);
    }
    return true;
  }

  private void passOn(ByteBuffer bytes, ChannelInboundInvoker from) {
    holdsNoInput = false;
    if (socket.isOpen()) {
      from.fireChannelRead(copyOf(bytes));
      channel.pipeline().fireChannelReadComplete();
    }
  }

  private ByteBuf copyOf(ByteBuffer bytes) {
    return channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes);
  }

  /** Whether the connection is open, and has sent all that was written to it. */
  public boolean mayWrite() {
    if (reader == null || !socket.isOpen()) {
      return false;
    }
    holdsNoOutput = holdsNoOutput || (pipeline.holdsNoOutput() && hasSentAll() && mayPassTls());
    return holdsNoOutput;
  }

  private boolean hasSentAll() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent != null && unsent.totalPendingWriteBytes() == 0;
  }

  /**
   * Returns the loop's buffer, which the caller is to fill and at once {@link #send}. Returns null
   * if so many bytes have to go through the pipeline.
   */
  public ByteBuffer beginWrite(int bytes) {
    return bytes <= MOST_WRITTEN_BYTES && mayWrite() ? loop.output.clear() : null;
  }

  /**
   * Returns null if the kernel has taken all of the buffer. Otherwise the rest has been written and
   * flushed through the pipeline, as if by that handler, and this returns its future.
   */
  public ChannelFuture send(ChannelHandlerContext from) {
    ByteBuffer bytes = loop.output.flip();
    try {
      bytes = tls == null ? bytes : encrypt(bytes);
      bytes.position(socket.sendAddress(Buffer.memoryAddress(bytes), 0, bytes.limit()));
    } catch (SSLException failure) {
      channel.close();
      return channel.newFailedFuture(failure);
    } catch (IOException _) {
      // The pipeline's own attempt fails too, and it then does all that follows from that.
    }
    if (!bytes.hasRemaining()) {
      return null;
    }
    holdsNoOutput = false;
    return (tls == null ? from : channel.pipeline().context(SslHandler.class))
        .writeAndFlush(copyOf(bytes));
  }

  private ByteBuffer encrypt(ByteBuffer plain) throws SSLException {
    ByteBuffer records = loop.encrypted.clear();
    while (plain.hasRemaining()) {
      SSLEngineResult result = tls.wrap(plain, records);
      if (result.bytesProduced() == 0) {
        throw new SSLException("a write was not encrypted: " + result);
      }
    }
    return records.flip();
  }

  private EpollIoHandle netty() {
    return (EpollIoHandle) channel.unsafe();
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void registered() {
    netty().registered();
  }

  @Override
  public void unregistered() {
    netty().unregistered();
  }

  @Override
  public void close() {
    channel.unsafe().close(channel.unsafe().voidPromise());
  }
}
