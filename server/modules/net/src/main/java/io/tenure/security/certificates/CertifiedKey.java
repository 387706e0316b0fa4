package io.tenure.security.certificates;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;

/**
 * A private key with its certificate, which comes first in the chain. In a folder they are {@code
 * tls.key} and {@code tls.crt}, as in a Kubernetes secret.
 */
public record CertifiedKey(PrivateKey key, List<X509Certificate> chain) {
  private static final String KEY_FILE = "tls.key";
  private static final String CHAIN_FILE = "tls.crt";

  public static List<Path> filesIn(Path folder) {
    return List.of(folder.resolve(KEY_FILE), folder.resolve(CHAIN_FILE));
  }

  public static CertifiedKey readFrom(Path folder) throws IOException, GeneralSecurityException {
    return read(folder.resolve(KEY_FILE), folder.resolve(CHAIN_FILE));
  }

  static CertifiedKey read(Path keyFile, Path chainFile)
      throws IOException, GeneralSecurityException {
    var read = new CertifiedKey(PemFiles.privateKey(keyFile), PemFiles.certificates(chainFile));
    if (!read.keyFitsCertificate()) {
      throw new GeneralSecurityException(keyFile + " is not the key of " + chainFile);
    }
    return read;
  }

  public void writeTo(Path folder) throws IOException {
    Files.createDirectories(folder);
    PemFiles.write(folder.resolve(KEY_FILE), List.of(key));
    PemFiles.write(folder.resolve(CHAIN_FILE), chain);
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  /** A chain ends with the first of its certificates to expire. */
  public static Instant expiryOf(List<X509Certificate> chain) {
    return chain.stream()
        .map(each -> each.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  String signatureAlgorithm() {
    return switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> key.getAlgorithm();
    };
  }

  private boolean keyFitsCertificate() throws GeneralSecurityException {
    Signature signature = Signature.getInstance(signatureAlgorithm());
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate().getPublicKey());
    return signature.verify(signed);
  }

  /** Leaves the key out, so that it cannot reach a log. */
  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().getName();
  }
}
