package io.tenure.testkit;

import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * How to reach a cluster that has security on. Whoever starts one enters its nodes here, so all
 * that takes a node's URL works the same with security and without.
 */
public final class Credentials {
  private static final Map<String, Credentials> BY_ADDRESS = new ConcurrentHashMap<>();

  private final SSLContext tls;
  private final HttpClient http;
  private final String token;
  private final String adminToken;

  public Credentials(Path authority, String token, String adminToken) {
    this.tls = Unchecked.get(() -> trusting(authority));
    this.http = Client.httpClient().sslContext(tls).build();
    this.token = token;
    this.adminToken = adminToken;
  }

  /** Empty for a URL that is not https. */
  public static Optional<Credentials> at(URI node) {
    return Optional.ofNullable(BY_ADDRESS.get(node.getAuthority()))
        .filter(_ -> node.getScheme().equals("https"));
  }

  public void useAt(URI node) {
    BY_ADDRESS.put(node.getAuthority(), this);
  }

  public SSLContext tls() {
    return tls;
  }

  public HttpClient http() {
    return http;
  }

  /** The value of the Authorization header that the path needs. */
  public String authorizationFor(String path) {
    return "Bearer "
        + (path.startsWith("/v1/objects/") || path.equals("/v1/names") ? token : adminToken);
  }

  private static SSLContext trusting(Path authority) throws Exception {
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    try (InputStream in = Files.newInputStream(authority)) {
      anchors.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(anchors);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
