package io.tenure.security.certificates;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tenure.api.spi.TextFiles;
import io.tenure.kv.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CRLException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads and writes certificates, keys and revocation lists in the usual text form. */
final class PemFiles {
  private PemFiles() {}

  /** There is at least one. */
  static List<X509Certificate> certificates(Path file) throws IOException, CertificateException {
    try (InputStream in = TextFiles.openPem(file)) {
      List<X509Certificate> all =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (all.isEmpty()) {
        throw new CertificateException("it is empty");
      }
      return all;
    } catch (CertificateException e) {
      throw new CertificateException(file + " holds no certificates: " + e.getMessage(), e);
    }
  }

  /** A file that does not exist revokes nothing. */
  static List<X509CRL> revocationLists(Path file) throws IOException, GeneralSecurityException {
    if (Files.notExists(file)) {
      return List.of();
    }
    try (InputStream in = TextFiles.openPem(file)) {
      List<X509CRL> all =
          CertificateFactory.getInstance("X.509").generateCRLs(in).stream()
              .map(X509CRL.class::cast)
              .toList();
      if (all.isEmpty()) {
        throw new CRLException(file + " is empty");
      }
      return all;
    }
  }

  /** Takes PKCS #8, and the older forms that OpenSSL writes for RSA and elliptic curves. */
  static PrivateKey privateKey(Path file) throws IOException, GeneralSecurityException {
    var converter =
        new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
    try (var parser = new PEMParser(new InputStreamReader(TextFiles.openPem(file), ISO_8859_1))) {
      for (Object next = parser.readObject(); next != null; next = parser.readObject()) {
        if (next instanceof PrivateKeyInfo key) {
          return converter.getPrivateKey(key);
        } else if (next instanceof PEMKeyPair pair) {
          return converter.getPrivateKey(pair.getPrivateKeyInfo());
        }
      }
    }
    throw new GeneralSecurityException(file + " holds no private key, or an encrypted one");
  }

  static List<PublicKey> publicKeys(Path file) throws IOException {
    List<PublicKey> keys = new ArrayList<>();
    try (var parser = new PEMParser(new InputStreamReader(TextFiles.openPem(file), ISO_8859_1))) {
      for (Object next = parser.readObject(); next != null; next = parser.readObject()) {
        if (next instanceof SubjectPublicKeyInfo key) {
          keys.add(new JcaPEMKeyConverter().getPublicKey(key));
        }
      }
    }
    return keys;
  }

  /** Replaces the file in one step. Only its owner can read a private key, at any moment. */
  static void write(Path file, List<?> contents) throws IOException {
    boolean isSecret = contents.stream().anyMatch(PrivateKey.class::isInstance);
    Path next = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".next");
    try {
      try (var writer = new JcaPEMWriter(Files.newBufferedWriter(next, ISO_8859_1))) {
        for (Object each : contents) {
          writer.writeObject(
              each instanceof PrivateKey key ? new JcaPKCS8Generator(key, null) : each);
        }
      }
      Files.setPosixFilePermissions(
          next, PosixFilePermissions.fromString(isSecret ? "rw-------" : "rw-r--r--"));
      Folders.sync(next);
      Folders.rename(next, file);
    } finally {
      Files.deleteIfExists(next);
    }
  }
}
