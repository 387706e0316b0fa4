package io.tenure.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.tenure.security.peers.Warrants;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sets up what stands between a socket and its {@link Connection}: the {@link Preface}, mutual TLS
 * if this node has a certificate, the cutting into frames, and the check of each frame's sender.
 */
final class Handshakes {
  final RefusalLog refusals;
  final OlderPeers olderPeers = new OlderPeers();
  private final Set<PeerAuthorizer> open = new HashSet<>();
  private final PendingHandshakes pending = new PendingHandshakes(PendingHandshakes.MOST);
  private final RequiredFormat requiredFormat;
  private final Warrants warrants;
  private volatile Preface preface;

  /** Null without TLS. */
  private volatile Supplier<NodeCredentials> credentials;

  Handshakes(String node, Tally tally, RequiredFormat requiredFormat, Warrants warrants) {
    this.warrants = warrants;
    this.requiredFormat = requiredFormat;
    this.refusals = new RefusalLog(tally);
    this.preface = Preface.ofThisBuild(node, /* usesTls= */ false);
  }

  void requireTls(Supplier<NodeCredentials> current, EventLoop loop) {
    credentials = current;
    preface = Preface.ofThisBuild(preface.node(), /* usesTls= */ true);
    loop.scheduleWithFixedDelay(this::reviewAll, 1, 1, SECONDS);
  }

  /**
   * If this node dialled, the future is failed with the reason for a refusal. If not, it is null.
   */
  void install(Channel channel, CompletableFuture<?> dialling) {
    Preface own = preface.requiring(requiredFormat.get());
    ChannelPipeline pipeline =
        channel
            .pipeline()
            .addLast(new PrefaceExchange(own, dialling == null ? _ -> {} : olderPeers::refused));
    if (credentials == null) {
      pipeline.addLast(new FrameDecoder());
    } else {
      NodeCredentials current = credentials.get();
      var authorizer =
          new PeerAuthorizer(current, warrants, refusals, () -> pending.remove(channel));
      if (dialling == null) {
        pending.add(channel);
      }
      pipeline.addLast(
          current.newHandler(channel.alloc(), dialling != null), new FrameDecoder(), authorizer);
      open.add(authorizer);
      channel.closeFuture().addListener(_ -> open.remove(authorizer));
    }
    pipeline.addLast(new RefusalReporter(refusals, dialling));
  }

  private void reviewAll() {
    NodeCredentials current = credentials.get();
    List.copyOf(open).forEach(authorizer -> authorizer.review(current));
  }
}
