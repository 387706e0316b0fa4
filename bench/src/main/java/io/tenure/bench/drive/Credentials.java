package io.tenure.bench.drive;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * How this process reaches a cluster that has security on. A process drives one cluster, so there
 * is one set: from the cluster.json if that has any, and otherwise from the environment.
 */
public final class Credentials {
  // These three variables let the generator drive a cluster that has security on. They are unset
  // because only the operator has the values. Set them when there is no cluster.json. Not measured,
  // and no journal entry treats it.
  private static final String AUTHORITY = "TENURE_CA";
  private static final String TOKEN = "TENURE_TOKEN";
  private static final String ADMIN_TOKEN = "TENURE_ADMIN_TOKEN";

  private static volatile Credentials current = new Credentials(System.getenv());

  private final Map<String, String> variables;
  private final String headerLine;

  /** Null for the system's authorities. */
  private final TrustManagerFactory trust;

  private SslContext tls;

  private Credentials(Map<String, String> environment) {
    variables = new HashMap<>(environment);
    variables.keySet().retainAll(Set.of(AUTHORITY, TOKEN, ADMIN_TOKEN));
    headerLine = bearer(TOKEN).map(value -> "\r\nAuthorization: " + value).orElse("");
    trust = variables.containsKey(AUTHORITY) ? trustOnly(Path.of(variables.get(AUTHORITY))) : null;
  }

  /** Call it before any client is made, since it also sets whom the JDK's clients trust. */
  public static Credentials current() {
    return current;
  }

  public static void use(String authorityFile, String token, String adminToken) {
    current =
        new Credentials(Map.of(AUTHORITY, authorityFile, TOKEN, token, ADMIN_TOKEN, adminToken));
  }

  /** Hands them on to a child process. */
  public ProcessBuilder passTo(ProcessBuilder child) {
    child.environment().putAll(variables);
    return child;
  }

  /** A call's Authorization header, after the end of the line before it; or nothing. */
  public String headerLine() {
    return headerLine;
  }

  public HttpRequest.Builder authorize(HttpRequest.Builder request, String path) {
    bearer(path.startsWith("/v1/objects/") ? TOKEN : ADMIN_TOKEN)
        .ifPresent(value -> request.setHeader("Authorization", value));
    return request;
  }

  Optional<String> socketAuthorization() {
    return bearer(TOKEN);
  }

  SslHandler newTlsHandler(ByteBufAllocator buffers, URI edge, int port) throws IOException {
    return tls().newHandler(buffers, edge.getHost(), port);
  }

  private synchronized SslContext tls() throws IOException {
    if (tls == null) {
      tls = SslContextBuilder.forClient().trustManager(trust).build();
    }
    return tls;
  }

  private Optional<String> bearer(String variable) {
    return Optional.ofNullable(variables.get(variable)).map(token -> "Bearer " + token);
  }

  private static TrustManagerFactory trustOnly(Path authorities) {
    try (InputStream in = Files.newInputStream(authorities)) {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        anchors.setCertificateEntry("authority-" + anchors.size(), each);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(anchors);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      SSLContext.setDefault(context);
      return trust;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot read the authority in " + authorities + ": " + e, e);
    }
  }
}
