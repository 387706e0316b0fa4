package io.tenure.security.tokens;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.X509CertUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.tenure.security.NoCredentialException;
import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Role;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.spec.RSAPublicKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The forms in which an operator can give an edge its keys. */
class SigningKeysTest {
  @TempDir Path folder;

  @Test
  void anRsaKeyInPemForm_verifiesWhateverIdATokenNamesButIsNeverASecret() throws Exception {
    RSAKey key = new RSAKeyGenerator(2048).generate();
    String pem = pemOf(key.toPublicKey());
    TokenVerifier verifier = verifierOf(SigningKeys.inKeyFile(file(pem)));

    assertThat(verifier.verify(token(JWSAlgorithm.RS256, new RSASSASigner(key))).subject())
        .isEqualTo("ann");
    assertThatThrownBy(() -> verifier.verify(token(JWSAlgorithm.HS256, new MACSigner(pem))))
        .isInstanceOf(InvalidTokenException.class);
  }

  @Test
  void anEllipticCurveKeyInPemForm_verifies() throws Exception {
    ECKey key = new ECKeyGenerator(Curve.P_256).generate();
    TokenVerifier verifier = verifierOf(SigningKeys.inKeyFile(file(pemOf(key.toPublicKey()))));

    assertThat(verifier.verify(token(JWSAlgorithm.ES256, new ECDSASigner(key))).subject())
        .isEqualTo("ann");
  }

  @Test
  void twoSecretsAreListed_eitherVerifies() throws Exception {
    String one = "1".repeat(32);
    String other = "2".repeat(32);
    TokenVerifier verifier = verifierOf(SigningKeys.inSecretFile(file(one + "\n" + other + "\n")));

    assertThat(verifier.verify(token(JWSAlgorithm.HS256, new MACSigner(one))).subject())
        .isEqualTo("ann");
    assertThat(verifier.verify(token(JWSAlgorithm.HS256, new MACSigner(other))).subject())
        .isEqualTo("ann");
  }

  @Test
  void aSecretIsShortOrPublishedInAKeySet_isRefused() {
    String published = "{\"keys\":[{\"kty\":\"oct\",\"k\":\"" + "A".repeat(44) + "\"}]}";

    assertThatThrownBy(() -> SigningKeys.inSecretFile(file("password")))
        .hasMessageContaining("at least 32");
    assertThatThrownBy(() -> SigningKeys.inKeyFile(file(published)))
        .hasMessageContaining("no public key");
  }

  @Test
  void aLineOfAKeyBeginsLikeAComment_itIsKept() throws Exception {
    var allOnes = BigInteger.TWO.pow(2048).subtract(BigInteger.ONE);
    String pem =
        pemOf(
            KeyFactory.getInstance("RSA")
                .generatePublic(new RSAPublicKeySpec(allOnes, BigInteger.valueOf(65_537))));

    assertThat(pem).contains("\n//");
    assertThatCode(() -> SigningKeys.inKeyFile(file(pem))).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"# ", "//", "REM "})
  void aCertificateIsCommentedOut_onlyTheKeyBelowItCounts(String mark) throws Exception {
    var _ = CertificateAuthority.create(folder, Duration.ofDays(1));
    String withdrawn = Files.readString(folder.resolve("ca.crt")).replaceAll("(?m)^", mark);
    KeyPair next = KeyPairGenerator.getInstance("RSA").generateKeyPair();

    var keys = SigningKeys.inKeyFile(file(withdrawn + pemOf(next.getPublic())));

    assertThat(
            verifierOf(keys).verify(token(JWSAlgorithm.RS256, new RSASSASigner(next.getPrivate()))))
        .isNotNull();
    assertThatThrownBy(() -> SigningKeys.inKeyFile(file(withdrawn)))
        .hasMessageContaining("neither a JWKS nor a PEM key");
  }

  @Test
  void aFileHasACertificateAndTwoKeys_eachKeyCounts() throws Exception {
    var _ = CertificateAuthority.create(folder, Duration.ofDays(1));
    String certificate = Files.readString(folder.resolve("ca.crt"));
    KeyPair first = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    KeyPair second = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    String keys = pemOf(first.getPublic()) + "\n" + pemOf(second.getPublic());

    for (String text : List.of(keys, certificate + keys)) {
      TokenVerifier verifier = verifierOf(SigningKeys.inKeyFile(file(text)));
      for (KeyPair pair : List.of(first, second)) {
        assertThat(verifier.verify(token(JWSAlgorithm.RS256, new RSASSASigner(pair.getPrivate()))))
            .isNotNull();
      }
    }
    assertThatThrownBy(() -> SigningKeys.inKeyFile(file(keys.substring(0, keys.length() - 99))))
        .hasMessageContaining("PEM");
  }

  @Test
  void aFileHasACertificateAndItsIssuer_theIssuerSignsNoTokens() throws Exception {
    Duration day = Duration.ofDays(1);
    Path own = folder.resolve("own");
    var leaf =
        CertificateAuthority.create(folder, day)
            .issue(new NodeIdentity("edge", "a", Set.of(Role.EDGE)), List.of(), day, own);
    String chain =
        Files.readString(own.resolve("tls.crt")) + Files.readString(folder.resolve("ca.crt"));

    assertThat(PemKeys.in(chain))
        .singleElement()
        .extracting(JWK::getRequiredParams)
        .isEqualTo(JWK.parse(leaf).getRequiredParams());
  }

  @Test
  void aChainLacksItsIntermediate_aRootThatIsOnlyForCertificatesSignsNoTokens() throws Exception {
    String leaf = certificate(KeyUsage.digitalSignature);
    String root = certificate(KeyUsage.keyCertSign | KeyUsage.cRLSign);

    assertThat(PemKeys.in(leaf + root)).isEqualTo(PemKeys.in(leaf));
    assertThat(PemKeys.in(root + leaf)).isEqualTo(PemKeys.in(leaf));
    assertThat(PemKeys.in(root + certificate(KeyUsage.keyCertSign))).hasSize(2);
  }

  @Test
  void aChainHasAGap_noAuthorityInItSignsTokensWhateverItsKeyUsage() throws Exception {
    int either = KeyUsage.keyCertSign | KeyUsage.digitalSignature;
    List<String> roots = List.of(certificate(either), certificate(0));
    for (int usage : List.of(KeyUsage.digitalSignature, 0, either)) {
      String leaf = certificate(usage, "CN=missing");
      for (String root : roots) {
        assertThat(PemKeys.in(leaf + root)).isEqualTo(PemKeys.in(leaf));
        assertThat(PemKeys.in(root + leaf)).isEqualTo(PemKeys.in(leaf));
      }
    }
    String signer = certificate(KeyUsage.digitalSignature);
    assertThat(PemKeys.in(signer + roots.getFirst())).isEqualTo(PemKeys.in(signer));
    assertThat(PemKeys.in(signer + certificate(either, "CN=root"))).isEqualTo(PemKeys.in(signer));
  }

  @Test
  void twoSignersAreSelfSigned_bothCount() throws Exception {
    String asAuthority = certificate(KeyUsage.keyCertSign | KeyUsage.digitalSignature);

    assertThat(PemKeys.in(certificate(0) + asAuthority)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"kty\":\"EC\",\"crv\":\"BP-256\",\"x\":\"AA\",\"y\":\"AA\"}",
        "{\"kty\":\"RSA\",\"n\":\"AQAB\",\"e\":\"AQAB\",\"key_ops\":[\"attest\"]}",
        "{\"kty\":\"RSA\"}",
        "{\"kty\":\"AKP\"}",
        "{}",
        "null",
        "7"
      })
  void aKeySetHasAKeyThatCannotBeRead_onlyThatKeyIsIgnored(String foreign) throws Exception {
    ECKey key = new ECKeyGenerator(Curve.P_256).generate();

    var keys = SigningKeys.ofKeySet("{\"keys\":[%s,%s]}".formatted(foreign, key.toPublicJWK()));

    assertThat(verifierOf(keys).verify(token(JWSAlgorithm.ES256, new ECDSASigner(key))).subject())
        .isEqualTo("ann");
    assertThatThrownBy(() -> SigningKeys.ofKeySet("{\"keys\":[%s]}".formatted(foreign)))
        .isInstanceOf(NoCredentialException.class);
  }

  private static String certificate(int usage) throws Exception {
    return certificate(usage, "CN=" + usage);
  }

  /** Each has a key of its own, so none has issued another. A usage of 0 is left out. */
  private static String certificate(int usage, String issuer) throws Exception {
    KeyPair pair = new ECKeyGenerator(Curve.P_256).generate().toKeyPair();
    Date time = Date.from(Instant.EPOCH);
    var subject = new X500Name("CN=" + usage);
    var builder =
        new JcaX509v3CertificateBuilder(
            new X500Name(issuer), BigInteger.ONE, time, time, subject, pair.getPublic());
    if (usage != 0) {
      builder.addExtension(Extension.keyUsage, true, new KeyUsage(usage));
    }
    byte[] encoded =
        builder
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()))
            .getEncoded();
    return X509CertUtils.toPEMString(X509CertUtils.parse(encoded)) + "\n";
  }

  @Test
  void twoKeysHaveDifferentCurves_theSecondSignsTokensToo() throws Exception {
    var first = new ECKeyGenerator(Curve.P_256).generate();
    var second = new ECKeyGenerator(Curve.P_384).generate();

    var keys =
        SigningKeys.inKeyFile(file(pemOf(first.toPublicKey()) + pemOf(second.toPublicKey())));

    assertThat(verifierOf(keys).verify(token(JWSAlgorithm.ES384, new ECDSASigner(second))))
        .isNotNull();
  }

  @Test
  void theFirstSecretIsTooShortForAnAlgorithm_theSecondSignsWithIt() throws Exception {
    String longer = "2".repeat(64);
    var keys = SigningKeys.inSecretFile(file("1".repeat(44) + "\n" + longer + "\n"));

    for (var algorithm : JWSAlgorithm.Family.HMAC_SHA) {
      assertThat(verifierOf(keys).verify(token(algorithm, new MACSigner(longer))).subject())
          .isEqualTo("ann");
    }
  }

  private Path file(String text) throws Exception {
    return Files.writeString(folder.resolve("keys"), text);
  }

  private static TokenVerifier verifierOf(SigningKeys keys) {
    return new TokenVerifier(() -> keys, null, null);
  }

  private static String pemOf(PublicKey key) {
    String encoded = Base64.getMimeEncoder().encodeToString(key.getEncoded());
    return "-----BEGIN PUBLIC KEY-----\n" + encoded + "\n-----END PUBLIC KEY-----\n";
  }

  private static String token(JWSAlgorithm algorithm, JWSSigner signer) throws Exception {
    var token =
        new SignedJWT(
            new JWSHeader.Builder(algorithm).keyID("any").build(),
            JWTClaimsSet.parse("{\"sub\":\"ann\",\"exp\":9999999999}"));
    token.sign(signer);
    return token.serialize();
  }
}
