package io.tenure.security.tokens;

import static java.util.Comparator.naturalOrder;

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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads all the keys in a PEM file that may sign tokens. */
final class PemKeys {
  private static final Logger log = LoggerFactory.getLogger(PemKeys.class);
  private static final Pattern BEFORE_BLOCK = Pattern.compile("(?=-----BEGIN )");

  // Positions in a certificate's key usage, by RFC 5280.
  private static final int SIGNS_DATA = 0;
  private static final int SIGNS_CERTIFICATES = 5;

  /** Where a certificate can stand in a chain, from its start. */
  private enum Place {
    LEAF,
    INTERMEDIATE,
    ROOT,
    /** Its key may sign nothing but certificates. */
    ONLY_AUTHORITY
  }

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
    for (X509Certificate certificate : signersAmong(certificates)) {
      keys.add(bare(JWK.parse(certificate)));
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

  /**
   * Leaves out whatever may be an authority in another's chain, which can have gaps. Being an
   * authority says too little, since OpenSSL marks any self-signed certificate as one. So such a
   * certificate counts if the file has none that would come before it in a chain.
   */
  private static List<X509Certificate> signersAmong(List<X509Certificate> all) {
    List<X509Certificate> ends =
        all.stream().filter(it -> all.stream().noneMatch(other -> hasIssued(it, other))).toList();
    Place first = ends.stream().map(PemKeys::placeOf).min(naturalOrder()).orElse(Place.LEAF);
    List<X509Certificate> signers = new ArrayList<>();
    for (X509Certificate certificate : ends) {
      if (placeOf(certificate) == first) {
        signers.add(certificate);
      } else {
        log.warn(
            "The certificate of {} signs no tokens, since it may be an authority in the chain of"
                + " another. If it is a signer's, list its public key instead",
            certificate.getSubjectX500Principal());
      }
    }
    return signers;
  }

  private static Place placeOf(X509Certificate certificate) {
    boolean[] usages = certificate.getKeyUsage();
    boolean isSelfIssued =
        certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    // An old root has no extensions that would show what it is for.
    boolean mayIssue =
        usages == null
            ? isSelfIssued || certificate.getBasicConstraints() >= 0
            : usages[SIGNS_CERTIFICATES];
    if (!mayIssue) {
      return Place.LEAF;
    } else if (usages != null && !usages[SIGNS_DATA]) {
      return Place.ONLY_AUTHORITY;
    }
    return isSelfIssued ? Place.ROOT : Place.INTERMEDIATE;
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
