package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.security.tokens.TokenVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One idempotency key, written bare, in quotes and in capitals. */
class KeySpellingsTest {
  /** After this a host has to ask storage about a key. */
  private static final int FORGOTTEN_MILLIS = 5_000;

  private final OneNode node = new OneNode();
  private String authorization = "Accept: */*";
  private long made;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"7, false", "7, true", "4, false", "4, true"})
  void aCallIsRepeatedInEverySpelling_itIsAppliedOnce(int version, boolean hasToken)
      throws Exception {
    askForTokensIf(hasToken);

    for (int first = 0; first < 4; first++) {
      List<String> spellings = spellingsOf(newUuid(version));
      String result = "\n" + (first + 1);
      Conversation original = send(spellings.get(first));
      List<Conversation> atOnce = spellings.stream().map(this::send).toList();

      assertThat(original.hear()).endsWith(result);
      atOnce.forEach(repeat -> assertThat(repeat.hear()).endsWith(result));
      node.loop.runFor(FORGOTTEN_MILLIS);
      spellings.forEach(key -> assertThat(add(key)).as(key).endsWith(result));
    }
  }

  @Test
  void keysAreNotUuids_theirCaseMattersAndTheirQuotesDoNot() {
    String longest = "k".repeat(128);

    assertThat(add("Order")).endsWith("\n1");
    assertThat(add("order")).endsWith("\n2");
    assertThat(add("\"order\"")).endsWith("\n2");
    assertThat(add("\"order")).endsWith("\n3");
    assertThat(add("\"\\\"order\"")).endsWith("\n3");
    assertThat(add("\"\"")).endsWith("\n4");
    assertThat(add("\"\"")).endsWith("\n4");
    assertThat(add(longest)).endsWith("\n5");
    assertThat(add(quoted(longest))).endsWith("\n5");
    assertThat(add(quoted(longest + "k"))).contains("bad_request");
  }

  @Test
  void aQuotedKeyIsOlderThanTheWindow_itIsRefusedLikeTheBareOne() {
    String key = newUuid(7);
    add(key);

    node.loop.runFor(Duration.ofMinutes(70).toMillis());

    assertThat(add(quoted(key))).contains("key_expired");
  }

  @Test
  void newUuidsComeInAnySpelling_storageIsNotAsked() {
    add(newUuid(7));
    List<String> sent = new ArrayList<>();
    node.network =
        (message, delivery) -> {
          sent.add(message.toString());
          node.loop.execute(delivery);
        };

    for (int i = 0; i < 4; i++) {
      assertThat(add(spellingsOf(newUuid(7)).get(i))).endsWith("\n" + (i + 2));
      node.loop.runFor(FORGOTTEN_MILLIS);
    }

    assertThat(sent).isNotEmpty().noneMatch(message -> message.contains("find_key"));
  }

  private String newUuid(int version) {
    long high = node.loop.wallMillis() << 16 | (long) version << 12 | 0xabc;
    return new UUID(high, 0xabcdL << 48 | ++made).toString();
  }

  private static List<String> spellingsOf(String uuid) {
    String capitals = uuid.toUpperCase(Locale.ROOT);
    return List.of(uuid, capitals, quoted(uuid), quoted(capitals));
  }

  private static String quoted(String key) {
    return '"' + key + '"';
  }

  private void askForTokensIf(boolean isWanted) throws Exception {
    if (isWanted) {
      Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
      SigningKeys keys = SigningKeys.inSecretFile(secret);
      ClientLimits limits = node.security.limits();
      var tokens = Optional.of(new TokenVerifier(() -> keys, null, null));
      node.security =
          new HttpSecurity(
              Optional.empty(), new AccessControl(tokens, Optional.empty(), limits), limits);
      authorization =
          "Authorization: Bearer "
              + new TokenIssuer(secret, null, null)
                  .issue("ann", List.of("write:*/*"), Duration.ofHours(1));
    }
  }

  private Conversation send(String key) {
    return new Conversation(node)
        .send(
            "POST /v1/objects/counter/x/add", "{'by':1}", "Idempotency-Key: " + key, authorization);
  }

  private String add(String key) {
    return send(key).hear();
  }
}
