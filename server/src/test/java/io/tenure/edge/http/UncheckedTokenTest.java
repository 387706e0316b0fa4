package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.security.tokens.TokenIssuer;
import io.tenure.wire.CallerKeys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An edge asks for no tokens any more, and a retry still has one. */
class UncheckedTokenTest {
  private final OneNode node = new OneNode();

  @Test
  void olderVersionFiledTheCallUnderItsCaller_onlyThatCallersRetryIsRefused(@TempDir Path folder)
      throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    var issuer = new TokenIssuer(secret, null, null);
    assertThat(add(CallerKeys.scoped("ann", "key"), "none")).endsWith("\n1");

    assertThat(add("key", issuer.issue("ann", List.of(), Duration.ofDays(1))))
        .contains("'key_expired'");
    assertThat(add("key", issuer.issue("bob", List.of(), Duration.ofDays(1)))).endsWith("\n2");
  }

  @Test
  void tokenIsNestedAsDeeplyAsItsLengthAllows_theCallIsServed() {
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    String header = encoder.encodeToString("{\"alg\":\"HS256\"}".getBytes(UTF_8));
    String claims = "{\"sub\":%s%s}".formatted("[".repeat(2900), "]".repeat(2900));
    String deep = encoder.encodeToString(claims.getBytes(UTF_8));

    assertThat(add("one", header + "." + deep + ".AAAA")).endsWith("\n1");
    assertThat(add("two", deep + "." + header + ".AAAA")).endsWith("\n2");
  }

  private String add(String key, String token) {
    return new Conversation(node)
        .send(
            "POST /v1/objects/counter/x/add",
            "{'by':1}",
            "Idempotency-Key: " + key,
            "Authorization: Bearer " + token)
        .hear();
  }
}
