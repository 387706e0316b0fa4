package io.tenure.security.certificates;

import static io.tenure.security.certificates.TrustedAuthorities.AUTHORITIES_FILE;
import static io.tenure.security.certificates.TrustedAuthorities.REVOCATIONS_FILE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CRLHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority, kept in a folder that no node needs to see. */
public final class CertificateAuthority {
  private static final String KEY_FILE = "ca.key";

  /** Commands that run at once take turns at the revocation list. */
  static final String LOCK_FILE = ".lock";

  /** A certificate counts from a little before it was made, since clocks differ. */
  private static final Duration BACKDATING = Duration.ofHours(1);

  private static final int SERIAL_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path folder;
  private final CertifiedKey own;

  private CertificateAuthority(Path folder, CertifiedKey own) {
    this.folder = folder;
    this.own = own;
  }

  public static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve(KEY_FILE));
  }

  public static CertificateAuthority open(Path folder)
      throws IOException, GeneralSecurityException {
    return new CertificateAuthority(
        folder, CertifiedKey.read(folder.resolve(KEY_FILE), folder.resolve(AUTHORITIES_FILE)));
  }

  public static CertificateAuthority create(Path folder, Duration lifetime)
      throws IOException, GeneralSecurityException {
    if (existsIn(folder)) {
      throw new GeneralSecurityException(folder + " holds a certificate authority already");
    }
    KeyPair keys = newKeys();
    // An authority and its successor are trusted side by side, so their names must differ.
    var name = new X500Principal("CN=Tenure CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
    X509v3CertificateBuilder draft =
        draft(name, name, keys.getPublic(), lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    X509Certificate certificate =
        new JcaX509CertificateConverter()
            .getCertificate(draft.build(signer(keys.getPrivate(), "SHA256withECDSA")));
    Files.createDirectories(folder);
    PemFiles.write(folder.resolve(AUTHORITIES_FILE), List.of(certificate));
    PemFiles.write(folder.resolve(KEY_FILE), List.of(keys.getPrivate()));
    return open(folder);
  }

  /**
   * Gives a node's folder a new key and certificate. An existing {@code ca.crt} there is kept,
   * because the node may have to trust two authorities for a while.
   *
   * @param hosts the names and addresses under which clients may reach the node over HTTPS
   */
  public X509Certificate issue(
      NodeIdentity node, List<String> hosts, Duration lifetime, Path nodeFolder)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder draft =
        draft(name(), new X500Principal("CN=" + node.id()), keys.getPublic(), lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, alternativeNames(node, hosts))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(own.certificate().getPublicKey()));
    X509Certificate certificate =
        new JcaX509CertificateConverter().getCertificate(draft.build(signer()));
    new CertifiedKey(keys.getPrivate(), List.of(certificate)).writeTo(nodeFolder);
    if (Files.notExists(nodeFolder.resolve(AUTHORITIES_FILE))) {
      PemFiles.write(nodeFolder.resolve(AUTHORITIES_FILE), own.chain());
    }
    if (Files.exists(revocationsFile()) && Files.notExists(nodeFolder.resolve(REVOCATIONS_FILE))) {
      Files.copy(revocationsFile(), nodeFolder.resolve(REVOCATIONS_FILE));
    }
    return certificate;
  }

  /** Adds the certificate in the file to this authority's revocation list, and returns the list. */
  public Path revoke(Path certificateFile) throws IOException, GeneralSecurityException {
    X509Certificate revoked = PemFiles.certificates(certificateFile).getFirst();
    if (!revoked.getIssuerX500Principal().equals(name())) {
      throw new GeneralSecurityException(certificateFile + " is from another authority");
    }
    Date now = Date.from(Instant.now());
    X509v2CRLBuilder list =
        new JcaX509v2CRLBuilder(name(), now)
            .setNextUpdate(own.certificate().getNotAfter())
            .addCRLEntry(revoked.getSerialNumber(), now, CRLReason.keyCompromise);
    try (var lockFile = FileChannel.open(folder.resolve(LOCK_FILE), CREATE, WRITE);
        var _ = lockFile.lock()) {
      for (X509CRL earlier : PemFiles.revocationLists(revocationsFile())) {
        list.addCRL(new JcaX509CRLHolder(earlier));
      }
      PemFiles.write(revocationsFile(), List.of(list.build(signer())));
    }
    return revocationsFile();
  }

  private Path revocationsFile() {
    return folder.resolve(REVOCATIONS_FILE);
  }

  private X500Principal name() {
    return own.certificate().getSubjectX500Principal();
  }

  private static GeneralNames alternativeNames(NodeIdentity node, List<String> hosts) {
    Stream<GeneralName> facts =
        node.uris().stream()
            .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri));
    Stream<GeneralName> addresses =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host));
    return new GeneralNames(Stream.concat(facts, addresses).toArray(GeneralName[]::new));
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, RANDOM).add(BigInteger.ONE),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private ContentSigner signer() throws GeneralSecurityException {
    return signer(own.key(), own.signatureAlgorithm());
  }

  private static ContentSigner signer(PrivateKey key, String algorithm)
      throws GeneralSecurityException {
    try {
      return new JcaContentSignerBuilder(algorithm).build(key);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
