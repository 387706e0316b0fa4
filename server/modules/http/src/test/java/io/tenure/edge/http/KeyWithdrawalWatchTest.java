package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tenure.edge.metering.CryptoQueue;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyWithdrawalWatchTest {
  private static final String OLD = "1".repeat(32);
  private static final String NEW = "2".repeat(32);

  @TempDir Path folder;
  private SigningKeys keys;
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<String> expired = new ArrayList<>();
  private final AccessControl access =
      new AccessControl(
          Optional.of(new TokenVerifier(() -> keys, null, null)),
          Optional.empty(),
          ClientLimits.DEFAULTS);

  @Test
  void aKeyIsWithdrawn_onlyTheSocketsWhoseLatestTokenItSignedExpire() throws Exception {
    publish(OLD, NEW);
    admit(OLD).begin(() -> expired.add("old"));
    admit(NEW).begin(() -> expired.add("new"));
    SocketSession refreshed = admit(OLD);
    refreshed.begin(() -> expired.add("refreshed"));
    refreshed.refresh(token(NEW));
    SocketSession joining = admit(OLD);
    publish(NEW, OLD);
    assertThat(expired).isEmpty();

    publish(NEW);
    joining.begin(() -> expired.add("joining"));
    channel.runPendingTasks();

    assertThat(expired).containsExactly("old", "joining");
  }

  private void publish(String... secrets) throws Exception {
    keys = SigningKeys.inSecretFile(Files.write(folder.resolve("secrets"), List.of(secrets)));
    channel.advanceTimeBy(2, SECONDS);
    channel.runPendingTasks();
    channel.runPendingTasks();
  }

  private SocketSession admit(String secret) throws Exception {
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    request.headers().set("Authorization", "Bearer " + token(secret));
    return access.admitSocket(
        request, Map.of(), "chat/x", channel, new CryptoQueue(channel.eventLoop()));
  }

  private static String token(String secret) throws Exception {
    var claims = JWTClaimsSet.parse("{\"sub\":\"ann\",\"exp\":9999999999,\"scope\":\"read:*/*\"}");
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    token.sign(new MACSigner(secret));
    return token.serialize();
  }
}
