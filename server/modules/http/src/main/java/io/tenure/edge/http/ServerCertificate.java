package io.tenure.edge.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.tenure.security.Reloading;
import io.tenure.security.certificates.CertifiedKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;

/** The certificate that a node shows its clients, ready for TLS 1.2 and 1.3. */
public final class ServerCertificate {
  private static final ApplicationProtocolConfig PROTOCOLS =
      new ApplicationProtocolConfig(
          Protocol.ALPN,
          SelectorFailureBehavior.NO_ADVERTISE,
          SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2,
          ApplicationProtocolNames.HTTP_1_1);

  private final SslContext context;
  private final Instant expiry;

  private ServerCertificate(CertifiedKey own) throws IOException {
    expiry = CertifiedKey.expiryOf(own.chain());
    context =
        SslContextBuilder.forServer(own.key(), own.chain())
            .protocols("TLSv1.3", "TLSv1.2")
            .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
            .applicationProtocolConfig(PROTOCOLS)
            .build();
  }

  public static Reloading<ServerCertificate> in(Path folder) {
    return new Reloading<>(
        "the HTTPS certificate in " + folder,
        CertifiedKey.filesIn(folder),
        () -> new ServerCertificate(CertifiedKey.readFrom(folder)));
  }

  public Instant expiry() {
    return expiry;
  }

  SslHandler newHandler(ByteBufAllocator buffers) {
    return context.newHandler(buffers);
  }
}
