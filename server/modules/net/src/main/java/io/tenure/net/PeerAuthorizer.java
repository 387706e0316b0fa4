package io.tenure.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.tenure.security.certificates.CertifiedKey;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.peers.AdminRules;
import io.tenure.security.peers.MessageRules;
import io.tenure.security.peers.Warrants;
import io.tenure.security.tokens.Scopes.Access;
import io.tenure.security.tokens.TokenKey;
import io.tenure.wire.Hello;
import io.tenure.wire.Warrant;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Holds the peer on one connection to its certificate. Its hello must describe the node that the
 * certificate names, so every receiver can trust a sender's id. After that each message must pass
 * the {@link MessageRules} and the {@link AdminRules}, or it is dropped.
 *
 * <p>TLS checks a certificate only as a connection opens, and links stay open for months. So {@link
 * #review} checks it again when it expires, and whenever this node's own credentials change.
 */
final class PeerAuthorizer extends ChannelInboundHandlerAdapter {
  private final Warrants warrants;
  private final RefusalLog refusals;
  private final Runnable onAuthenticated;
  private final X509Certificate ownCertificate;
  private NodeCredentials checkedAgainst;
  private ChannelHandlerContext context;
  private List<X509Certificate> chain;
  private Instant expiry;
  private NodeIdentity peer;

  /** The peer's latest warrant, or null once that has been checked. Few links ever need it. */
  private Warrant unchecked;

  private ByteString provedKey = ByteString.EMPTY;

  PeerAuthorizer(
      NodeCredentials credentials,
      Warrants warrants,
      RefusalLog refusals,
      Runnable onAuthenticated) {
    this.warrants = warrants;
    this.onAuthenticated = onAuthenticated;
    this.ownCertificate = credentials.certificate;
    this.checkedAgainst = credentials;
    this.refusals = refusals;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message)
      throws SSLPeerUnverifiedException {
    var frame = (Frame) message;
    if (!context.channel().isActive()) {
      return;
    }
    if (peer == null) {
      peer = authenticate(frame);
      onAuthenticated.run();
      context.fireChannelRead(frame);
    } else if (permitsAll(frame.messages())) {
      if (frame.message() instanceof Hello again) {
        unchecked = again.getWarrant();
      }
      context.fireChannelRead(frame);
    } else {
      for (Message each : frame.messages()) {
        if (permits(each)) {
          context.fireChannelRead(new Frame(frame.to(), frame.from(), each));
        } else {
          refusals.messageRefused(peer, each);
        }
      }
    }
  }

  private boolean permitsAll(List<Message> messages) {
    for (int i = 0; i < messages.size(); i++) {
      if (!permits(messages.get(i))) {
        return false;
      }
    }
    return true;
  }

  private boolean permits(Message message) {
    if (!MessageRules.permits(peer, message)) {
      return false;
    }
    Access needed = AdminRules.neededFor(message);
    return needed == Access.NONE || warrants.accessOf(peer, provedKey()).includes(needed);
  }

  private ByteString provedKey() {
    if (unchecked != null) {
      boolean isGenuine = TokenKey.isGenuine(unchecked, peer.id(), checkedAgainst.identity.id());
      provedKey = isGenuine ? unchecked.getPublicKey() : ByteString.EMPTY;
      unchecked = null;
    }
    return provedKey;
  }

  private NodeIdentity authenticate(Frame first) throws SSLPeerUnverifiedException {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    chain =
        Stream.of(tls.engine().getSession().getPeerCertificates())
            .map(X509Certificate.class::cast)
            .toList();
    expiry = CertifiedKey.expiryOf(chain);
    NodeIdentity identity = verifiedIdentity();
    if (!(first.message() instanceof Hello hello) || !MessageRules.permits(identity, hello)) {
      throw new PeerRefusedException(
          "it has the certificate of " + identity + ", but did not greet us as that node");
    }
    // The preface travels before TLS, so somebody on the way could have changed it.
    if (!hello.getPreface().equals(context.channel().attr(PrefaceExchange.PEER_LINE).get())) {
      throw new PeerRefusedException("the preface of " + identity + " was changed on its way");
    }
    return identity;
  }

  private NodeIdentity verifiedIdentity() {
    try {
      return checkedAgainst.authorities.verify(chain);
    } catch (CertificateException e) {
      throw new PeerRefusedException(e.getMessage());
    }
  }

  /**
   * Closes the connection if the peer's certificate is no longer good. Replaces it if our own has
   * been renewed, because the peer would otherwise close it on the day that the old one expires.
   */
  void review(NodeCredentials current) {
    if (peer == null) {
      return;
    }
    try {
      if (!current.equals(checkedAgainst)
          || Instant.now().isAfter(expiry)
          || current.authorities.hasRevoked(chain)) {
        checkedAgainst = current;
        verifiedIdentity();
      }
      if (!current.certificate.equals(ownCertificate)) {
        context.pipeline().get(Connection.class).replace();
      }
    } catch (PeerRefusedException refusal) {
      context.fireExceptionCaught(refusal);
    }
  }
}
