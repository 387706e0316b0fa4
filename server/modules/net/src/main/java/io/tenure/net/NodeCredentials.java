package io.tenure.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.tenure.security.Reloading;
import io.tenure.security.certificates.CertifiedKey;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.certificates.Revocations;
import io.tenure.security.certificates.TrustedAuthorities;
import io.tenure.wire.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** One reading of a node's {@code --tls-dir}: its own certificate, and whose it accepts. */
public final class NodeCredentials {
  private static final String PROTOCOL = "TLSv1.3";

  /** All readings of one folder share them. */
  public final Revocations revocations;

  final X509Certificate certificate;
  final TrustedAuthorities authorities;
  final NodeIdentity identity;

  private final Instant expiry;
  private final SslContext accepting;
  private final SslContext dialling;

  private NodeCredentials(Path folder, Revocations revocations)
      throws IOException, GeneralSecurityException {
    // This comes first, so that a revocation holds even if the node's own files cannot be used.
    authorities = TrustedAuthorities.readFrom(folder, revocations);
    this.revocations = revocations;
    CertifiedKey own = CertifiedKey.readFrom(folder);
    certificate = own.certificate();
    expiry = CertifiedKey.expiryOf(own.chain());
    identity = authorities.verify(own.chain());
    accepting =
        SslContextBuilder.forServer(own.key(), own.chain())
            .trustManager(authorities.trust())
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PROTOCOL)
            .build();
    dialling =
        SslContextBuilder.forClient()
            .keyManager(own.key(), own.chain())
            .trustManager(authorities.trust())
            // A node is known by the id in its certificate, and not by the address that was
            // dialled.
            .endpointIdentificationAlgorithm(null)
            .protocols(PROTOCOL)
            .build();
  }

  /** Takes only credentials that suit the node as it describes itself, at first and on reloads. */
  public static Reloading<NodeCredentials> in(Path folder, NodeInfo self) {
    List<Path> files =
        Stream.concat(
                CertifiedKey.filesIn(folder).stream(), TrustedAuthorities.filesIn(folder).stream())
            .toList();
    var revocations = new Revocations();
    return new Reloading<>(
        "the certificates in " + folder, files, () -> read(folder, self, revocations));
  }

  static NodeCredentials read(Path folder, NodeInfo self, Revocations revocations)
      throws IOException, GeneralSecurityException {
    var credentials = new NodeCredentials(folder, revocations);
    if (!credentials.identity.covers(self)) {
      throw new GeneralSecurityException(
          "the certificate is for %s, but this node is %s"
              .formatted(credentials.identity, NodeIdentity.of(self)));
    }
    return credentials;
  }

  public Instant expiry() {
    return expiry;
  }

  SslHandler newHandler(ByteBufAllocator buffers, boolean isDialling) {
    SslHandler handler =
        new SslHandler((isDialling ? dialling : accepting).newEngine(buffers)) {
          // Netty would first wait to send TLS's closing alert, to a peer that may read nothing. A
          // link must be dead as soon as it is closed, and its frames show a truncation anyway.
          @Override
          public void close(ChannelHandlerContext context, ChannelPromise promise) {
            context.close(promise);
          }
        };
    // The connection has its own limit on how long a greeting may take.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }
}
