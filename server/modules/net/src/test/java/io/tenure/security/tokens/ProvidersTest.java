package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tokens in the shapes that identity providers give them. ALL stands for the scope of everything.
 */
class ProvidersTest {
  private static final RSAKey KEY = newKey("1");

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          own backend       | granted | 'aud':'api','scope':ALL
          Auth0, no RBAC    | denied  | 'aud':['api','userinfo'],'azp':'app','scope':ALL
          Auth0, RFC 9068   | denied  | 'aud':'api','client_id':'app','scope':ALL
          Auth0, RBAC       | granted | 'aud':['api','userinfo'],'azp':'app','permissions':[ALL]
          Entra 2, scope    | denied  | 'aud':'api','azp':'app','tid':'t','scp':ALL
          Entra 1, scope    | denied  | 'aud':'api','appid':'app','tid':'t','scp':ALL
          Entra, group      | denied  | 'aud':'api','azp':'app','tid':'t','groups':[ALL]
          Entra, role       | granted | 'aud':'api','azp':'app','tid':'t','roles':[ALL]
          Cognito, scope    | denied  | 'client_id':'api','scope':ALL
          Cognito, group    | granted | 'client_id':'api','cognito:groups':[ALL]
          Cognito, other    | refused | 'client_id':'other','cognito:groups':[ALL]
          Clerk             | granted | 'azp':'api','sid':'s','permissions':[ALL]
          Clerk, no origin  | refused | 'sid':'s','permissions':[ALL]
          Keycloak, scope   | denied  | 'aud':'account','azp':'api','scope':ALL
          Keycloak, realm   | granted | 'aud':'account','azp':'api','realm_access':{'roles':[ALL]}
          Keycloak, client  | granted | 'aud':'api','resource_access':{'api':{'roles':[ALL]}}
          Keycloak, other   | denied  | 'aud':'api','resource_access':{'other':{'roles':[ALL]}}
          Keycloak, 2 roles | granted | 'aud':'b','azp':'api','resource_access':{'b':{'roles':[]},'api':{'roles':[ALL]}}
          Keycloak, for b   | refused | 'aud':['account','b'],'azp':'api','realm_access':{'roles':[ALL]}
          Keycloak, by b    | refused | 'aud':'c','azp':'b','resource_access':{'c':{'roles':[ALL]}}
          Okta, scope       | denied  | 'aud':'api','cid':'app','uid':'u','scp':[ALL]
          Okta, claim       | granted | 'aud':'api','cid':'app','uid':'u','roles':[ALL]
          another service   | refused | 'aud':'other','azp':'api','permissions':[ALL]
          odd shapes        | denied  | 'aud':'api','azp':7,'realm_access':[],'roles':{},'scope':ALL
          """)
  void edgeHasAnIssuerAndAnAudience_onlyRightsThatUsersCannotChooseCount(
      String provider, String verdict, String claims) throws Exception {
    assertThat(verdictOn(claims, new ClaimRules("idp", "api", true, List.of())))
        .as(provider)
        .isEqualTo(verdict);
  }

  @Test
  void auth0IssuesATokenToAMachine_itsScopeCounts() throws Exception {
    String token =
        signed(
            KEY, "JWT", "'sub':'app@clients','azp':'app','gty':'client-credentials','scope':ALL");

    assertThat(verdictOf(verifier(new ClaimRules(null, null, false, List.of())), token))
        .isEqualTo("granted");
  }

  @Test
  void edgeChecksNoIssuer_theRolesOfAnyTenantDoNotCount() throws Exception {
    var rules = new ClaimRules(null, "api", true, List.of());

    assertThat(verdictOn("'aud':'api','tid':'theirs','roles':[ALL]", rules)).isEqualTo("denied");
  }

  @Test
  void edgeHasAProvidersKeysAndNoAudience_itRefusesTokensThatNameOne() throws Exception {
    var rules = new ClaimRules("idp", null, true, List.of());

    assertThat(verdictOn("'permissions':[ALL]", rules)).isEqualTo("granted");
    assertThat(verdictOn("'aud':'other','permissions':[ALL]", rules)).isEqualTo("refused");
  }

  @Test
  void operatorNamesTheClaims_onlyThoseCount() throws Exception {
    var rules =
        new ClaimRules(
            "idp", null, true, List.of("scope", "https://a.example/rights", "meta.rights"));

    assertThat(verdictOn("'azp':'app','scope':ALL", rules)).isEqualTo("granted");
    assertThat(verdictOn("'https://a.example/rights':[ALL]", rules)).isEqualTo("granted");
    assertThat(verdictOn("'meta':{'rights':[ALL]}", rules)).isEqualTo("granted");
    assertThat(verdictOn("'roles':[ALL]", rules)).isEqualTo("denied");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JWT", "at+jwt", "application/at+jwt", "application/jwt", "logout+jwt"})
  void tokenHasAType_itMustBeOneOfAnAccessToken(String type) throws Exception {
    TokenVerifier verifier = verifier(new ClaimRules(null, null, false, List.of()));

    assertThat(verdictOf(verifier, signed(KEY, type, "'sub':'ann','scope':ALL")))
        .isEqualTo(type.startsWith("logout") ? "refused" : "granted");
  }

  @Test
  @Timeout(60)
  void providerSignsWithANewKey_itsTokensAreNeverRefusedForGood() throws Exception {
    RSAKey next = newKey("2");
    String old = signed(KEY, "JWT", "'sub':'ann','scope':ALL");
    String fresh = signed(next, "JWT", "'sub':'ann','scope':ALL");
    String forged = signed(newKey("3"), "JWT", "'sub':'ann','scope':ALL");
    var published = new AtomicReference<>(new JWKSet(KEY).toString());
    var fetches = new AtomicInteger();
    var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(published.get().getBytes(UTF_8));
          fetches.incrementAndGet();
          exchange.close();
        });
    provider.start();
    try {
      var keys =
          new RemoteKeySet(URI.create("http://127.0.0.1:" + provider.getAddress().getPort()));
      var verifier = new TokenVerifier(keys, null, null);
      assertThat(finalVerdictOf(verifier, old)).isEqualTo("granted");

      published.set("the provider is down");
      while (fetches.get() < 3) {
        assertThat(verdictOf(verifier, fresh)).isEqualTo("open");
        assertThat(verdictOf(verifier, old)).isEqualTo("granted");
        Thread.sleep(20);
      }
      published.set(new JWKSet(next).toString());

      assertThat(finalVerdictOf(verifier, fresh)).isEqualTo("granted");
      assertThat(verdictOf(verifier, old)).isEqualTo("refused");
      assertThat(finalVerdictOf(verifier, forged)).isEqualTo("refused");

      // The provider replaces that key too, and then takes this back.
      RSAKey interim = newKey("4");
      published.set(new JWKSet(interim).toString());
      assertThat(finalVerdictOf(verifier, signed(interim, "JWT", "'sub':'ann','scope':ALL")))
          .isEqualTo("granted");
      Thread.sleep(RemoteKeySet.JUST_WITHDRAWN);
      published.set(new JWKSet(next).toString());
      assertThat(finalVerdictOf(verifier, fresh)).isEqualTo("granted");
    } finally {
      provider.stop(0);
    }
  }

  private static String finalVerdictOf(TokenVerifier verifier, String token)
      throws InterruptedException {
    String verdict = verdictOf(verifier, token);
    while (verdict.equals("open")) {
      Thread.sleep(1);
      verdict = verdictOf(verifier, token);
    }
    return verdict;
  }

  private static String verdictOn(String claims, ClaimRules rules) throws Exception {
    return verdictOf(verifier(rules), signed(KEY, "JWT", "'sub':'ann'," + claims));
  }

  private static TokenVerifier verifier(ClaimRules rules) throws Exception {
    SigningKeys keys = SigningKeys.ofKeySet(new JWKSet(KEY).toString());
    return new TokenVerifier(() -> keys, rules);
  }

  /** These stand for the statuses 200, 403, 503 and 401. */
  private static String verdictOf(TokenVerifier verifier, String token) {
    try {
      return verifier.verify(token).callerOf("chat/x").isPresent() ? "granted" : "denied";
    } catch (InvalidTokenException e) {
      return e.isTemporary() ? "open" : "refused";
    }
  }

  private static String signed(RSAKey key, String type, String claims) throws Exception {
    String json = "{'iss':'idp','exp':99999999999," + claims.replace("ALL", "'write:*/*'") + "}";
    var header =
        new JWSHeader.Builder(JWSAlgorithm.RS256)
            .keyID(key.getKeyID())
            .type(new JOSEObjectType(type));
    var token = new SignedJWT(header.build(), JWTClaimsSet.parse(json.replace('\'', '"')));
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }

  private static RSAKey newKey(String id) {
    try {
      return new RSAKeyGenerator(2048).keyID(id).generate();
    } catch (JOSEException e) {
      throw new AssertionError(e);
    }
  }
}
