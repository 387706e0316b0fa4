package io.tenure.bench.drive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A link without TLS, which is a bare socket in its lane's epoll. */
final class EpollLink extends Link implements EpollIoHandle {
  // Linux's numbers.
  private static final int LEVEL_IP = 0;
  private static final int IP_BIND_ADDRESS_NO_PORT = 24;
  private static final int LEVEL_TCP = 6;
  private static final int TCP_KEEPIDLE = 4;
  private static final int TCP_KEEPINTVL = 5;

  private Socket socket;
  private IoRegistration registration;
  private boolean isConnected;

  /** What the kernel has had no room for, or null. */
  private ByteBuf unsent;

  EpollLink(Lane lane, URI edge, Listener listener) {
    super(lane, listener);
    try {
      connect(edge);
    } catch (IOException | RuntimeException e) {
      end(e);
    }
  }

  static boolean reaches(URI edge) {
    return Epoll.isAvailable() && !Transport.usesTls(edge);
  }

  private void connect(URI edge) throws IOException {
    socket = Socket.newSocketStream();
    socket.setTcpNoDelay(true);
    socket.setSoLinger(Transport.LINGER_SECONDS);
    Optional<InetSocketAddress> source = Transport.sourceFor(edge);
    if (source.isPresent()) {
      socket.setIntOpt(LEVEL_IP, IP_BIND_ADDRESS_NO_PORT, 1);
      socket.bind(source.get());
    }
    socket.connect(
        new InetSocketAddress(InetAddress.getByName(edge.getHost()), Transport.portOf(edge)));
    // On the loop's own thread this is done at once.
    registration = ((IoEventLoop) lane.loop()).register(this).resultNow();
    registration.submit(EpollIoOps.EPOLLOUT);
    lane.loop().schedule(this::timeOut, Transport.CONNECT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void timeOut() {
    if (!isConnected) {
      end(new ConnectException("connecting timed out"));
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    EpollIoOps ready = ((EpollIoEvent) event).ops();
    try {
      if (!isConnected) {
        finishConnecting();
        return;
      }
      if (ready.contains(EpollIoOps.EPOLLOUT)) {
        sendUnsent();
      }
      if (ready.value() != EpollIoOps.EPOLLOUT.value()) {
        receive();
      }
    } catch (IOException e) {
      end(isConnected ? null : e);
    } catch (RuntimeException e) {
      lane.troubled(e.toString());
      close();
    }
  }

  private void finishConnecting() throws IOException {
    if (socket.finishConnect()) {
      isConnected = true;
      registration.submit(EpollIoOps.EPOLLIN);
      listener.connected();
    }
  }

  private void receive() throws IOException {
    Scratch scratch = lane.scratch();
    int length = socket.recvAddress(Buffer.memoryAddress(scratch.direct), 0, Scratch.BYTES);
    if (length < 0) {
      close();
    } else if (length > 0) {
      scratch.direct.get(0, scratch.heap, 0, length);
      arrived(scratch.heap, length);
    }
  }

  @Override
  void write(ByteBuf bytes) {
    if (isClosed()) {
      return;
    }
    try {
      int from = unsent == null ? send(bytes) : bytes.readerIndex();
      if (from < bytes.writerIndex()) {
        if (unsent == null) {
          unsent = Unpooled.buffer();
          registration.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT));
        }
        unsent.writeBytes(bytes, from, bytes.writerIndex() - from);
      }
    } catch (IOException _) {
      close();
    }
  }

  private void sendUnsent() throws IOException {
    if (unsent != null && !unsent.readerIndex(send(unsent)).discardSomeReadBytes().isReadable()) {
      unsent = null;
      registration.submit(EpollIoOps.EPOLLIN);
    }
  }

  /** Returns the index up to which the kernel has taken them. */
  private int send(ByteBuf bytes) throws IOException {
    ByteBuffer direct = lane.scratch().direct;
    int from = bytes.readerIndex();
    for (int sent = 1; sent > 0 && from < bytes.writerIndex(); from += sent) {
      int length = Math.min(bytes.writerIndex() - from, Scratch.BYTES);
      direct.put(0, bytes.array(), bytes.arrayOffset() + from, length);
      sent = socket.sendAddress(Buffer.memoryAddress(direct), 0, length);
    }
    return from;
  }

  @Override
  void keepPathOpen() {
    try {
      socket.setKeepAlive(true);
      socket.setIntOpt(LEVEL_TCP, TCP_KEEPIDLE, Transport.KEEP_ALIVE_SECONDS);
      socket.setIntOpt(LEVEL_TCP, TCP_KEEPINTVL, Transport.KEEP_ALIVE_SECONDS);
    } catch (IOException _) {
      close();
    }
  }

  @Override
  void release() {
    if (registration != null) {
      registration.cancel();
    }
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      lane.troubled(e.toString());
    }
  }
}
