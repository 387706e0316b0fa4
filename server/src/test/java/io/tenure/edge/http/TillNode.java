package io.tenure.edge.http;

import static java.util.stream.Collectors.joining;

import io.tenure.cluster.Layout;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.security.tokens.TokenVerifier;
import io.tenure.wire.Formats;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** A {@link OneNode} in the newest format, with a {@link Till} that exists. */
final class TillNode {
  static final String OBJECT = "/v1/objects/till/x";
  static final String HTTP = "/v1/http/till/x";

  final OneNode node = new OneNode();

  TillNode() {
    setFormat(Formats.NEWEST);
    node.loop.runFor(1100);
    post(OBJECT + "/add", "{\"amount\":100}");
  }

  void setFormat(int format) {
    node.layout = new Layout(node.layout.map().toBuilder().setFormat(format).build());
  }

  /** Returns the issuer of the tokens that it accepts from now on. */
  TokenIssuer askForTokens(Path folder) throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    SigningKeys keys = SigningKeys.inSecretFile(secret);
    var tokens = new TokenVerifier(() -> keys, null, null);
    var access = new AccessControl(Optional.of(tokens), Optional.empty(), ClientLimits.DEFAULTS);
    node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
    return new TokenIssuer(secret, null, null);
  }

  String post(String target, String body, String... headers) {
    return send("POST", target, body, headers);
  }

  /** Returns the whole response. Each character is one byte. */
  String send(String method, String target, String body, String... headers) {
    var client = new RawClient(node, 64 << 20);
    String response = client.send(request(method, target, body, headers));
    for (int second = 0; response.isEmpty() && second < 20; second++) {
      node.loop.runFor(1000);
      response = client.hear();
    }
    client.wire.hangUp();
    return response;
  }

  static String request(String method, String target, String body, String... headers) {
    String lines = Stream.of(headers).map(it -> it + "\r\n").collect(joining());
    return "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s"
        .formatted(method, target, body.length(), lines, body);
  }

  static String bodyOf(String response) {
    return response.substring(response.indexOf("\r\n\r\n") + 4);
  }
}
