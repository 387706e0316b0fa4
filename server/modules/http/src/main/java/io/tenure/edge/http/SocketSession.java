package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.edge.metering.CryptoQueue;
import io.tenure.security.tokens.AccessToken;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.wire.CallerInfo;
import java.util.concurrent.Future;

/** Whom one WebSocket speaks for, and until when. It belongs to the socket's loop. */
final class SocketSession {
  /** Codes from 4000 up are an application's own, and this one echoes HTTP's 401. */
  static final WebSocketCloseStatus EXPIRED =
      new WebSocketCloseStatus(4401, "the token has expired; resume with a new one and ?after=");

  final String object;

  private final AccessControl access;
  private final Channel channel;
  private final CryptoQueue crypto;
  private final ChannelFutureListener endOnClose = _ -> end();
  private Runnable releaseQuota;

  /** Null on an edge that asks for no tokens. */
  private AccessToken token;

  private CallerInfo caller;
  private Runnable onExpiry;
  private Future<?> expiry;
  private boolean hasExpired;

  SocketSession(
      AccessControl access,
      Channel channel,
      CryptoQueue crypto,
      String object,
      AccessToken token,
      CallerInfo caller,
      Runnable releaseQuota) {
    this.access = access;
    this.channel = channel;
    this.crypto = crypto;
    this.object = object;
    this.token = token;
    this.caller = caller;
    this.releaseQuota = releaseQuota;
    channel.closeFuture().addListener(endOnClose);
  }

  /** The socket is open. It is told when its token expires, unless that is refreshed first. */
  void begin(Runnable whenExpired) {
    onExpiry = whenExpired;
    scheduleExpiry();
  }

  /** The socket has closed, or has been refused while its connection stays open. */
  void end() {
    channel.closeFuture().removeListener(endOnClose);
    cancelExpiry();
    releaseQuota.run();
    releaseQuota = () -> {};
  }

  CallerInfo caller() {
    return caller;
  }

  boolean hasOwnCredential(HttpRequest request) {
    return access.hasOwnCredential(request);
  }

  void takeFromRate() throws Refusal {
    access.takeFromRate(caller, channel);
  }

  /** Returns false if the token may be checked now. Otherwise {@code check} is run in its turn. */
  boolean postponesCheckOf(String text, Runnable check) {
    boolean mustWait = access.isUnchecked(text) && !crypto.tryNow();
    if (mustWait) {
      crypto.add(channel, check);
    }
    return mustWait;
  }

  /** Returns the answer to an "auth" frame. If the new token is refused, the old one stays. */
  Result refresh(String text) throws Refusal {
    if (token == null) {
      return expiring("null");
    }
    AccessToken next = access.verify(text, channel);
    if (!next.subject().equals(token.subject())) {
      throw new Refusal(Code.FORBIDDEN, "a socket cannot change its caller; open another");
    }
    caller = AccessControl.callerOf(next, object);
    token = next;
    scheduleExpiry();
    return expiring(Long.toString(MILLISECONDS.toSeconds(next.expiryMillis())));
  }

  private static Result expiring(String seconds) {
    ByteString json = ByteString.copyFromUtf8("{\"expires\":" + seconds + "}");
    return new Result(Code.OK, json, "", 0, /* mayHaveApplied= */ false);
  }

  private void scheduleExpiry() {
    cancelExpiry();
    if (token != null && channel.isActive()) {
      long leftMillis = token.expiryMillis() - System.currentTimeMillis();
      expiry = channel.eventLoop().schedule(this::expire, leftMillis, MILLISECONDS);
      access.watchOn(channel.eventLoop()).add(this);
    }
  }

  /** A token whose key has been withdrawn counts as expired. */
  void expireUnlessSignedBy(SigningKeys keys) {
    if (!hasExpired && !keys.includeSignerOf(token)) {
      cancelExpiry();
      expiry = channel.eventLoop().schedule(this::expire, 0, MILLISECONDS);
    }
  }

  private void cancelExpiry() {
    if (expiry != null) {
      expiry.cancel(false);
      access.watchOn(channel.eventLoop()).remove(this);
    }
  }

  private void expire() {
    hasExpired = true;
    onExpiry.run();
  }
}
