package io.tenure.net;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket registered with epoll while its loop waits for nothing on it.
 *
 * <p>Netty 4.2.21 takes such a socket out of epoll, and does not put it back. Its next wait, to
 * read or for room to write, then fails and closes the connection. So the socket stays, with no
 * events. It is edge-triggered meanwhile, or a reset would wake the loop again and again.
 */
record IdleRegistration(IoRegistration inner) implements IoRegistration {
  @Override
  public long submit(IoOps ops) {
    boolean isIdle = ops instanceof EpollIoOps events && events.value() == 0;
    return inner.submit(isIdle ? EpollIoOps.EPOLLET : ops);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Netty's.
  public <T> T attachment() {
    return inner.attachment();
  }

  @Override
  public boolean isValid() {
    return inner.isValid();
  }

  @Override
  public boolean cancel() {
    return inner.cancel();
  }
}
