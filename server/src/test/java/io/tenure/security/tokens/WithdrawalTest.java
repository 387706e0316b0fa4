package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.tenure.admin.AdminCredentials;
import io.tenure.security.Reloading;
import io.tenure.security.tokens.Scopes.Access;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Withdrawing the last key or token of a list. */
class WithdrawalTest {
  private static final String SECRET = "s".repeat(32);
  private static final String NO_KEYS = "{\"keys\":[]}";

  @TempDir Path folder;
  private final ECKey key = new ECKeyGenerator(Curve.P_256).generate();
  private final String keySet = new JWKSet(key).toString();
  private final String token;

  WithdrawalTest() throws Exception {
    var claims = JWTClaimsSet.parse("{\"sub\":\"ann\",\"exp\":9999999999}");
    var jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims);
    jwt.sign(new ECDSASigner(key));
    token = jwt.serialize();
  }

  @ParameterizedTest
  @ValueSource(strings = {NO_KEYS, "", "\n"})
  void aKeyFileIsEmptied_itsTokensAreRefusedUntilTheKeyIsBack(String emptied) throws Exception {
    Path file = Files.writeString(folder.resolve("keys"), keySet);
    var keys = reloading(file, () -> SigningKeys.inKeyFile(file), SigningKeys.NONE);
    var verifier = new TokenVerifier(keys::get, null, null);
    verifier.verify(token);

    Files.writeString(file, emptied);
    checkThrice(keys);

    assertRefusedForGood(verifier);
    Files.writeString(file, keySet);
    keys.reloadIfChanged();
    assertThat(verifier.verify(token).subject()).isEqualTo("ann");
  }

  @Test
  void aSecretFileIsDeleted_noKeyIsLeft() throws Exception {
    Path file = Files.writeString(folder.resolve("secret"), SECRET);
    var keys = reloading(file, () -> SigningKeys.inSecretFile(file), SigningKeys.NONE);

    Files.delete(file);
    checkThrice(keys);

    assertThat(keys.get()).isSameAs(SigningKeys.NONE);
  }

  @Test
  void anAdminTokenFileIsEmptied_itsTokensAreRefusedUnlessItWasOnlyBeingRewritten()
      throws Exception {
    Path file = Files.writeString(folder.resolve("admin"), SECRET);
    var tokens = reloading(file, () -> AdminTokens.in(file), AdminTokens.NONE);
    for (String text : List.of("", SECRET, "", SECRET, "", SECRET, "")) {
      Files.writeString(file, text);
      tokens.reloadIfChanged();
      assertThat(tokens.get().accessOf(SECRET)).isEqualTo(Access.WRITE);
    }

    checkThrice(tokens);

    assertThat(tokens.get().accessOf(SECRET)).isEqualTo(Access.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"# ", "#", "; ", "// ", "", "//", "--", "-*"})
  void aFileHasALongComment_thatIsNoSecret(String mark) throws Exception {
    String comment = mark + "=".repeat(40);
    Path file = Files.writeString(folder.resolve("secret"), "\ufeff" + comment + "\r\n" + SECRET);

    assertThat(SigningKeys.secretsIn(file)).containsExactly(SECRET.getBytes(UTF_8));
    assertThat(AdminTokens.in(file).accessOf(comment)).isEqualTo(Access.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"# ", "\u00a0# ", "\u200b#", " \ufeff# ", "\uff03 ", "--\u00a0"})
  void aCommentWasPasted_neitherANodeNorACommandTakesItForASecret(String mark) throws Exception {
    String comment = mark + "the-secret-of-production-since-last-winter";
    Path file = Files.writeString(folder.resolve("secret"), comment + "\n" + SECRET);
    var credentials =
        CommandLine.populateCommand(new AdminCredentials(), "--admin-token-file", file.toString());

    assertThat(SigningKeys.secretsIn(file)).containsExactly(SECRET.getBytes(UTF_8));
    assertThat(credentials.token()).contains(SECRET);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOptionalFileAppearsEmptyOrUnreadable_thatIsReported(boolean isEmpty) throws Exception {
    Path file = folder.resolve("optional");
    var number =
        new Reloading<>(
            "the number",
            List.of(file),
            () -> Files.exists(file) ? Integer.parseInt(Files.readString(file)) : 0);

    var _ = isEmpty ? Files.createFile(file) : Files.createDirectory(file);
    number.reloadIfChanged();

    assertThat(number.trouble()).get().asString().startsWith("cannot use the number");
  }

  @Test
  void anEditLeavesAListMalformed_onlyWhatItStillHasIsAccepted() throws Exception {
    String leaked = "l".repeat(32);
    Path file = Files.writeString(folder.resolve("list"), leaked + "\n" + SECRET);
    var tokens =
        reloading(file, () -> AdminTokens.in(file), AdminTokens.NONE)
            .keeping(it -> it.stillIn(file));
    var keys =
        reloading(file, () -> SigningKeys.inSecretFile(file), SigningKeys.NONE)
            .keeping(it -> it.stillIn(file));

    Files.writeString(file, "replaced\n" + SECRET);
    checkThrice(tokens);
    checkThrice(keys);

    assertThat(tokens.get().accessOf(leaked)).isEqualTo(Access.NONE);
    assertThat(tokens.get().accessOf(SECRET)).isEqualTo(Access.WRITE);
    assertThat(keys.get().candidatesFor(new JWSHeader(JWSAlgorithm.HS256)))
        .map(it -> new String(it.getEncoded(), UTF_8))
        .containsExactly(SECRET);
    assertThat(tokens.trouble().orElseThrow()).contains("each line is a token");

    Files.writeString(file, SECRET);
    tokens.reloadIfChanged();
    assertThat(tokens.trouble()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"//", "--", "/*", "<!--", "===", "% "})
  void aSecretIsPutBehindADoubtfulMark_neitherFormCountsAndTheCauseIsNamed(String mark)
      throws Exception {
    Path file = Files.writeString(folder.resolve("list"), SECRET);
    var tokens =
        reloading(file, () -> AdminTokens.in(file), AdminTokens.NONE)
            .keeping(it -> it.stillIn(file));
    var keys =
        reloading(file, () -> SigningKeys.inSecretFile(file), SigningKeys.NONE)
            .keeping(it -> it.stillIn(file));

    Files.writeString(file, "# withdrawn\n" + mark + SECRET);
    checkThrice(tokens);
    checkThrice(keys);

    assertThat(tokens.get().accessOf(SECRET)).isEqualTo(Access.NONE);
    assertThat(tokens.get().accessOf(mark + SECRET)).isEqualTo(Access.NONE);
    assertThat(keys.get().candidatesFor(new JWSHeader(JWSAlgorithm.HS256))).isEmpty();
    assertThat(tokens.trouble().orElseThrow()).contains("line 2 may be").doesNotContain(SECRET);
    assertThat(keys.trouble().orElseThrow()).contains("line 2 may be");
  }

  @Test
  void anEditLeavesAKeySetMalformed_itsTokensAreRefused() throws Exception {
    Path file = Files.writeString(folder.resolve("keys"), keySet);
    var keys = reloading(file, () -> SigningKeys.inKeyFile(file), SigningKeys.NONE);

    Files.writeString(file, "{\"keys\":[");
    checkThrice(keys);

    assertRefusedForGood(new TokenVerifier(keys::get, null, null));
  }

  @Test
  @Timeout(60)
  void aProviderThatRefusesUpgradesPublishesNoKeys_itsTokensAreRefused() throws Exception {
    var published = new AtomicReference<>(keySet);
    var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          // So does a server whose library for WebSockets gets every request for an upgrade.
          int status = exchange.getRequestHeaders().containsKey("Upgrade") ? 400 : 200;
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().write(published.get().getBytes(UTF_8));
          exchange.close();
        });
    provider.start();
    try {
      var keys =
          new RemoteKeySet(URI.create("http://127.0.0.1:" + provider.getAddress().getPort()));
      var verifier = new TokenVerifier(keys, null, null);
      SigningKeys fetched = awaitOtherThan(SigningKeys.NOT_FETCHED, keys);
      verifier.verify(token);

      published.set(NO_KEYS);
      keys.isLookingFor("");
      awaitOtherThan(fetched, keys);

      assertRefusedForGood(verifier);
    } finally {
      provider.stop(0);
    }
  }

  private static SigningKeys awaitOtherThan(SigningKeys old, KeySource source) throws Exception {
    while (source.current().equals(old)) {
      Thread.sleep(20);
    }
    return source.current();
  }

  private void assertRefusedForGood(TokenVerifier verifier) {
    assertThatThrownBy(() -> verifier.verify(token))
        .isInstanceOfSatisfying(
            InvalidTokenException.class, refusal -> assertThat(refusal.isTemporary()).isFalse());
  }

  private static <T> Reloading<T> reloading(Path file, Reloading.Loader<T> loader, T none) {
    return new Reloading<>("the file", List.of(file), loader).orWhenEmptied(none);
  }

  private static void checkThrice(Reloading<?> credentials) {
    for (int i = 0; i < 3; i++) {
      credentials.reloadIfChanged();
    }
  }
}
