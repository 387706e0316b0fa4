package io.tenure.system.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the real command against one mock that plays S3, STS and SSO, and looks at how it signs. The
 * command gets an environment of its own, in which every endpoint is that mock.
 */
@TestInstance(TestInstance.Lifecycle.PER_METHOD)
class S3CredentialsTest {
  private static final String ROLE = "arn:aws:iam::123456789012:role/backup";

  private final List<String> signatures = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  @TempDir private Path home;

  S3CredentialsTest() throws IOException {
    server.createContext("/", this::serve);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aWebIdentityIsGiven_itsRoleSigns() throws IOException {
    Path token = Files.writeString(home.resolve("token"), "a-token");

    readWith(
        "",
        "AWS_WEB_IDENTITY_TOKEN_FILE=" + token,
        "AWS_ROLE_ARN=" + ROLE,
        "AWS_REGION=eu-north-1");

    assertSigned("AssumeRoleWithWebIdentity", "eu-north-1");
  }

  @Test
  void theProfileNamesARoleAndARegion_bothAreUsed() throws IOException {
    readWith(
        """
        [profile backup]
        role_arn = %s
        source_profile = default
        region = eu-west-1
        [default]
        aws_access_key_id = own
        aws_secret_access_key = secret
        """
            .formatted(ROLE),
        "AWS_PROFILE=backup");

    assertSigned("AssumeRole", "eu-west-1");
  }

  @Test
  void theProfileHasAnSsoSession_itsRoleSigns() throws Exception {
    String name =
        HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest("work".getBytes(UTF_8)));
    Files.writeString(
        Files.createDirectories(home.resolve(".aws/sso/cache")).resolve(name + ".json"),
        "{\"accessToken\": \"a-token\", \"expiresAt\": \"2099-01-01T00:00:00Z\"}");

    readWith(
        """
        [default]
        sso_session = work
        sso_account_id = 123456789012
        sso_role_name = backup
        region = eu-west-2
        [sso-session work]
        sso_region = eu-west-1
        sso_start_url = https://example.invalid/start
        """,
        "AWS_DEFAULT_REGION=eu-west-3");

    assertSigned("sso", "eu-west-3");
  }

  private void readWith(String config, String... variables) throws IOException {
    int port = server.getAddress().getPort();
    var command =
        new ArrayList<>(
            List.of(
                "env",
                "-i",
                "PATH=" + System.getenv("PATH"),
                "JAVA_HOME=" + System.getProperty("java.home"),
                "TENURE_NO_BUILD=1",
                "HOME=" + home,
                "AWS_CONFIG_FILE=" + Files.writeString(home.resolve("config"), config),
                "AWS_EC2_METADATA_DISABLED=true",
                "AWS_ENDPOINT_URL=http://127.0.0.1:" + port,
                // A request that ignored the endpoint would still not leave this machine.
                "JDK_JAVA_OPTIONS=-Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort=" + port));
    command.addAll(List.of(variables));
    command.addAll(List.of("./tenure", "restore", "--verify-only", "s3://bucket/monday"));
    try (Program restore = Program.start(home.resolve("log"), command)) {
      restore.awaitExit();
      assertThat(signatures).as(restore.output()).isNotEmpty();
    }
  }

  private void assertSigned(String key, String region) {
    assertThat(signatures)
        .allMatch(it -> it.matches(".*Credential=%s/\\d+/%s/s3/.*".formatted(key, region)));
  }

  /** STS names each key after the action that asked for it. */
  private void serve(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    if (path.startsWith("/bucket/")) {
      signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
      answer(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
    } else if (path.equals("/federation/credentials")) {
      answer(
          exchange,
          200,
          """
          {"roleCredentials": {"accessKeyId": "sso", "secretAccessKey": "secret",
            "sessionToken": "session", "expiration": 4070908800000}}
          """);
    } else {
      answer(
          exchange,
          200,
          """
          <%1$sResponse><%1$sResult><Credentials>
            <AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
            <SessionToken>session</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
          </Credentials></%1$sResult></%1$sResponse>
          """
              .formatted(form.replaceAll(".*Action=(\\w+).*", "$1")));
    }
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
