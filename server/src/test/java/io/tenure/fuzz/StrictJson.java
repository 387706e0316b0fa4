package io.tenure.fuzz;

import com.google.protobuf.ByteString;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A second opinion: decodes UTF-8 first, and then builds a tree from the characters. */
public final class StrictJson {
  private static final JsonMapper TREES =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(600)
                          .maxNumberLength(20_000)
                          .maxNameLength(Integer.MAX_VALUE)
                          .build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private StrictJson() {}

  /** Empty unless the bytes are one JSON value in UTF-8. */
  public static Optional<JsonNode> parse(byte[] bytes) {
    ByteString text = ByteString.copyFrom(bytes);
    try {
      return text.isValidUtf8()
          ? Optional.of(TREES.readTree(text.toStringUtf8())).filter(tree -> !tree.isMissingNode())
          : Optional.empty();
    } catch (JacksonException malformed) {
      return Optional.empty();
    }
  }

  public static JsonNode require(byte[] bytes) {
    return parse(bytes).orElseThrow(() -> new AssertionError("not JSON: " + Target.lineOf(bytes)));
  }
}
