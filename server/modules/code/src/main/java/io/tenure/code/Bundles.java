package io.tenure.code;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.wire.Bundle;
import io.tenure.wire.SignedBundle;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Names bundles and cuts them into pieces, without looking at what they hold. */
public final class Bundles {
  public static final int MOST_BYTES = 128 << 20;

  /** Pieces share their links with calls and renewals, and must not hold those up for long. */
  static final int PIECE_BYTES = 256 << 10;

  static final int MOST_PIECES = MOST_BYTES / PIECE_BYTES;
  static final int HASH_BYTES = 32;

  private static final int SHOWN_DIGITS = 12;

  private Bundles() {}

  public static Bundle describe(Bundle.Kind kind, ByteString content) {
    Bundle.Builder bundle = Bundle.newBuilder().setKind(kind).setSha256(sha256(content));
    for (int i = 0; i < Math.ceilDiv(content.size(), PIECE_BYTES); i++) {
      bundle.addPieces(sha256(pieceOf(content, i)));
    }
    return bundle.build();
  }

  public static ByteString pieceOf(ByteString content, int index) {
    int from = index * PIECE_BYTES;
    return content.substring(from, Math.min(content.size(), from + PIECE_BYTES));
  }

  public static ByteString sha256(ByteString content) {
    MessageDigest digest = newDigest();
    content.asReadOnlyByteBufferList().forEach(digest::update);
    return ByteString.copyFrom(digest.digest());
  }

  public static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Whether it stands for the jars that each host was started with. */
  public static boolean isOwnJars(SignedBundle signed) {
    return signed.getBundle().isEmpty();
  }

  /** This does not check the signature. */
  public static Bundle open(SignedBundle signed) {
    return parse(Bundle.parser(), signed.getBundle());
  }

  /** The start of its SHA-256, as operators see it. */
  public static String nameOf(SignedBundle signed) {
    String digits = HexFormat.of().formatHex(open(signed).getSha256().toByteArray());
    return isOwnJars(signed)
        ? "the jars of --app"
        : digits.substring(0, Math.min(digits.length(), SHOWN_DIGITS));
  }

  public static <M> M parse(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new CodeRefused("this is not a message of ./tenure deploy", e);
    }
  }
}
