package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.wire.Warrant;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * The Ed25519 key that is derived from an admin token. A node that has the token signs with it, and
 * a node that lacks the token can check the signature.
 */
public final class TokenKey {
  public final ByteString publicKey;

  private final byte[] secret = new byte[Ed25519.SECRET_KEY_SIZE];

  TokenKey(String token) {
    byte[] seed = ("tenure operator key\n" + token).getBytes(UTF_8);
    var digest = new SHA256Digest();
    digest.update(seed, 0, seed.length);
    digest.doFinal(secret, 0);
    byte[] encoded = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(secret, 0, encoded, 0);
    publicKey = ByteString.copyFrom(encoded);
  }

  /** It is of no use to any other sender, or toward any other peer. */
  public Warrant warrant(String sender, String peer) {
    byte[] text = textOf(sender, peer);
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    Ed25519.sign(secret, 0, text, 0, text.length, signature, 0);
    return Warrant.newBuilder()
        .setPublicKey(publicKey)
        .setSignature(ByteString.copyFrom(signature))
        .build();
  }

  public static boolean isGenuine(Warrant warrant, String sender, String peer) {
    byte[] key = warrant.getPublicKey().toByteArray();
    byte[] signature = warrant.getSignature().toByteArray();
    byte[] text = textOf(sender, peer);
    return key.length == Ed25519.PUBLIC_KEY_SIZE
        && signature.length == Ed25519.SIGNATURE_SIZE
        && Ed25519.verify(signature, 0, key, 0, text, 0, text.length);
  }

  private static byte[] textOf(String sender, String peer) {
    return String.join("\n", "tenure warrant", sender, peer).getBytes(UTF_8);
  }
}
