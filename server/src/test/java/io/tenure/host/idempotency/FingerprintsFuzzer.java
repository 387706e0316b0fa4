package io.tenure.host.idempotency;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.fuzz.Piece;
import io.tenure.wire.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Two calls' arguments, with a {@code <cut>} between them. Any bytes have a fingerprint. Arguments
 * that a method could take keep theirs when written afresh, and share it with no others.
 */
public final class FingerprintsFuzzer {
  private FingerprintsFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    List<Piece> pieces = Piece.of(input);
    ByteString first = ByteString.copyFrom(pieces.getFirst().bytes());
    ByteString second = ByteString.copyFrom(pieces.getLast().bytes());
    boolean areTakenForSame = fingerprint(first) == fingerprint(second);
    Optional<ByteString> afresh = rewritten(first);
    if (afresh.isPresent()) {
      assertThat(fingerprint(afresh.get())).isEqualTo(fingerprint(first));
      rewritten(second)
          .ifPresent(other -> assertThat(areTakenForSame).isEqualTo(other.equals(afresh.get())));
    }
  }

  private static long fingerprint(ByteString arguments) {
    return Fingerprints.of(Call.newBuilder().setMethod("set").setArguments(arguments).build());
  }

  /** With sorted members, its own spacing, and every character of a string escaped. */
  private static Optional<ByteString> rewritten(ByteString json) {
    try (JsonParser in = JsonMapping.ARGUMENTS.createParser(json.toByteArray())) {
      if (!json.isValidUtf8() || in.nextToken() != JsonToken.START_OBJECT) {
        return Optional.empty();
      }
      ByteString text = ByteString.copyFromUtf8(rewritten(in));
      return in.nextToken() == null ? Optional.of(text) : Optional.empty();
    } catch (JacksonException malformed) {
      return Optional.empty();
    }
  }

  private static String rewritten(JsonParser in) {
    List<String> parts = new ArrayList<>();
    return switch (in.currentToken()) {
      case START_OBJECT -> {
        for (String name = in.nextName(); name != null; name = in.nextName()) {
          in.nextToken();
          parts.add(escaped(name) + " : " + rewritten(in));
        }
        yield parts.stream().sorted().collect(joining(" , ", "{ ", " }"));
      }
      case START_ARRAY -> {
        while (in.nextToken() != JsonToken.END_ARRAY) {
          parts.add(rewritten(in));
        }
        yield parts.stream().collect(joining(" , ", "[ ", " ]"));
      }
      case VALUE_STRING -> escaped(in.getString());
      default -> in.getString();
    };
  }

  private static String escaped(String text) {
    var escaped = new StringBuilder("\"");
    text.chars().forEach(c -> escaped.append("\\u").append(Integer.toHexString(0x10000 | c), 1, 5));
    return escaped.append('"').toString();
  }
}
