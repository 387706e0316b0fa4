package io.tenure.security.certificates;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Whose certificates a node accepts: those signed by an authority in {@code ca.crt}, unless {@code
 * ca.crl} revokes them. The first file holds two authorities while one is replacing the other.
 */
public final class TrustedAuthorities {
  static final String AUTHORITIES_FILE = "ca.crt";
  static final String REVOCATIONS_FILE = "ca.crl";

  private final TrustManagerFactory trust;
  private final Revocations revocations;

  private TrustedAuthorities(List<X509Certificate> authorities, Revocations revocations)
      throws IOException, GeneralSecurityException {
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    for (int i = 0; i < authorities.size(); i++) {
      anchors.setCertificateEntry("authority-" + i, authorities.get(i));
    }
    this.trust = TrustManagerFactory.getInstance("PKIX");
    this.trust.init(anchors);
    this.revocations = revocations;
  }

  public static List<Path> filesIn(Path folder) {
    return List.of(folder.resolve(AUTHORITIES_FILE), folder.resolve(REVOCATIONS_FILE));
  }

  public static TrustedAuthorities readFrom(Path folder)
      throws IOException, GeneralSecurityException {
    return readFrom(folder, new Revocations());
  }

  /** The folder's revocations are added to these first, and so hold even if this then throws. */
  public static TrustedAuthorities readFrom(Path folder, Revocations revocations)
      throws IOException, GeneralSecurityException {
    revocations.addFrom(folder.resolve(REVOCATIONS_FILE));
    return new TrustedAuthorities(
        PemFiles.certificates(folder.resolve(AUTHORITIES_FILE)), revocations);
  }

  public boolean hasRevoked(List<X509Certificate> chain) {
    return chain.stream().anyMatch(revocations::include);
  }

  /** For a client of HTTPS that trusts only the authorities in this file. */
  public static SSLContext clientContext(Path file) throws IOException, GeneralSecurityException {
    var authorities = new TrustedAuthorities(PemFiles.certificates(file), new Revocations());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, authorities.trust.getTrustManagers(), null);
    return context;
  }

  public TrustManagerFactory trust() {
    return trust;
  }

  /** Returns the node that the chain stands for, or throws with the reason why it is no good. */
  public NodeIdentity verify(List<X509Certificate> chain) throws CertificateException {
    NodeIdentity identity = NodeIdentity.of(chain.getFirst());
    for (X509Certificate each : chain) {
      Instant expiry = each.getNotAfter().toInstant();
      if (Instant.now().isAfter(expiry)) {
        String whose =
            each.equals(chain.getFirst())
                ? identity.id()
                : "%s, an authority above %s,"
                    .formatted(each.getSubjectX500Principal(), identity.id());
        throw new CertificateException(
            "the certificate of %s expired at %s".formatted(whose, expiry));
      }
      if (revocations.include(each)) {
        throw new CertificateException("the certificate of " + identity.id() + " is revoked");
      }
    }
    try {
      ((X509TrustManager) trust.getTrustManagers()[0])
          .checkClientTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
    } catch (CertificateException e) {
      throw new CertificateException(
          "no authority in %s vouches for the certificate of %s (%s)"
              .formatted(AUTHORITIES_FILE, identity.id(), e.getMessage()),
          e);
    }
    return identity;
  }
}
