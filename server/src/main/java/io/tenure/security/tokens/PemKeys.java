package io.tenure.security.tokens;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.X509CertUtils;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.regex.Pattern;

/** Reads all the keys in a PEM file that may sign tokens. */
final class PemKeys {
  private static final Pattern BEFORE_BLOCK = Pattern.compile("(?=-----BEGIN )");

  // Positions in a certificate's key usage, by RFC 5280.
  private static final int SIGNS_DATA = 0;
  private static final int SIGNS_CERTIFICATES = 5;

  private PemKeys() {}

  static List<JWK> in(String text) throws JOSEException, ParseException {
    List<JWK> keys = new ArrayList<>();
    List<X509Certificate> certificates = new ArrayList<>();
    for (String block : BEFORE_BLOCK.splitAsStream(text).toList()) {
      if (block.startsWith("-----BEGIN CERTIFICATE-----")) {
        certificates.add(certificateIn(block));
      } else if (block.contains("PUBLIC KEY-----")) {
        keys.add(bare(JWK.parseFromPEMEncodedObjects(block)));
      }
    }
    boolean hasSigner = !certificates.stream().allMatch(PemKeys::isOnlyAnAuthority);
    for (X509Certificate certificate : certificates) {
      // The authorities in a certificate's chain are not meant to sign tokens, even if it has a
      // gap.
      if (!(hasSigner && isOnlyAnAuthority(certificate))
          && certificates.stream().noneMatch(other -> hasIssued(certificate, other))) {
        keys.add(bare(JWK.parse(certificate)));
      }
    }
    // A private key holds its public one.
    return keys.isEmpty() ? List.of(bare(JWK.parseFromPEMEncodedObjects(text))) : keys;
  }

  private static X509Certificate certificateIn(String block) throws JOSEException {
    X509Certificate certificate = X509CertUtils.parse(block);
    if (certificate == null) {
      throw new JOSEException("a certificate is malformed");
    }
    return certificate;
  }

  /** Being an authority says too little: OpenSSL marks any self-signed certificate as one. */
  private static boolean isOnlyAnAuthority(X509Certificate certificate) {
    boolean[] usages = certificate.getKeyUsage();
    return usages != null && usages[SIGNS_CERTIFICATES] && !usages[SIGNS_DATA];
  }

  private static boolean hasIssued(X509Certificate issuer, X509Certificate other) {
    try {
      other.verify(issuer.getPublicKey());
      return !other.getPublicKey().equals(issuer.getPublicKey());
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** A certificate's serial number would become the key's id, which no token would name. */
  private static JWK bare(JWK key) throws ParseException {
    return JWK.parse(new HashMap<String, Object>(key.toPublicJWK().getRequiredParams()));
  }
}
