package io.tenure.security.certificates;

import io.tenure.security.NoCredentialException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.EdECKey;
import java.util.List;

/**
 * The Ed25519 keys that are the right to deploy. The deployer signs with a private key, which no
 * node ever has. Each host checks the signature itself, so it need not trust the nodes on the way.
 */
public final class DeployKeys {
  private static final String ALGORITHM = "Ed25519";

  private DeployKeys() {}

  /** Writes a new private key to the file, and its public key beside it. It overwrites neither. */
  public static void create(Path file) throws IOException, GeneralSecurityException {
    for (Path each : List.of(file, publicFileOf(file))) {
      if (Files.exists(each)) {
        throw new IOException(each + " exists already");
      }
    }
    Files.createDirectories(file.toAbsolutePath().getParent());
    KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
    PemFiles.write(file, List.of(pair.getPrivate()));
    PemFiles.write(publicFileOf(file), List.of(pair.getPublic()));
  }

  public static Path publicFileOf(Path privateFile) {
    return privateFile.resolveSibling(privateFile.getFileName() + ".pub");
  }

  public static PrivateKey readPrivate(Path file) throws IOException, GeneralSecurityException {
    PrivateKey key = PemFiles.privateKey(file);
    requireAlgorithm(key, file);
    return key;
  }

  /** There is at least one. */
  public static List<PublicKey> readPublic(Path file) throws IOException, GeneralSecurityException {
    List<PublicKey> keys = PemFiles.publicKeys(file);
    if (keys.isEmpty()) {
      throw new NoCredentialException(file + " holds no public key");
    }
    for (PublicKey key : keys) {
      requireAlgorithm(key, file);
    }
    return keys;
  }

  private static void requireAlgorithm(Key key, Path file) throws GeneralSecurityException {
    if (!(key instanceof EdECKey edwards && edwards.getParams().getName().equals(ALGORITHM))) {
      throw new GeneralSecurityException(file + " holds a key that is not an Ed25519 key");
    }
  }

  public static byte[] sign(PrivateKey key, byte[] text) {
    try {
      Signature signer = Signature.getInstance(ALGORITHM);
      signer.initSign(key);
      signer.update(text);
      return signer.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("not a deploy key", e);
    }
  }

  public static boolean hasSigned(PublicKey key, byte[] text, byte[] signature) {
    try {
      Signature verifier = Signature.getInstance(ALGORITHM);
      verifier.initVerify(key);
      verifier.update(text);
      return verifier.verify(signature);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
