package io.tenure.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.spi.TextFiles;
import io.tenure.security.tokens.AdminTokens;
import io.tenure.security.tokens.Scopes.Access;
import io.tenure.security.tokens.SigningKeys;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file as Windows saves it says the same as a clean one, or is refused with the cause. */
class OperatorFilesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void fileHasAByteOrderMarkAndCrlf_itIsReadWhole(Charset charset) throws Exception {
    Path secrets = Files.createDirectory(folder.resolve("secrets"));
    String token = "t".repeat(32);
    save("secrets/key", "grün\n", charset);
    Path more = save("more", "--region b\n", charset);
    Path flags = save("flags", "--id 'é 1' # a comment\n@" + more + "\n", charset);

    assertThat(ConfigFiles.read(save("app.conf", "currency=€\nlimit=25\n", charset)))
        .isEqualTo(Map.of("currency", "€", "limit", "25"));
    assertThat(ConfigFiles.read(secrets)).isEqualTo(Map.of("key", "grün"));
    assertThat(AdminTokens.in(save("tokens", token + "\n", charset)).accessOf(token))
        .isEqualTo(Access.WRITE);
    assertThat(FlagFiles.expand("node", "@" + flags, "@@x", "@absent"))
        .containsExactly("node", "--id", "é 1", "--region", "b", "@x", "@absent");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void pemFileHasAByteOrderMark_itIsRead(Charset charset) throws Exception {
    var generator = KeyPairGenerator.getInstance("EC");
    String key =
        Base64.getMimeEncoder(64, new byte[] {'\n'})
            .encodeToString(generator.generateKeyPair().getPublic().getEncoded());
    Path file =
        save(
            "key.pem",
            "-----BEGIN PUBLIC KEY-----\n" + key + "\n-----END PUBLIC KEY-----\n",
            charset);

    assertThat(SigningKeys.inKeyFile(file)).isNotSameAs(SigningKeys.NONE);
    assertThat(TextFiles.openPem(file)).asString(UTF_8).startsWith("-----BEGIN");
  }

  @Test
  void twoSuchFilesHaveBeenJoined_noNameKeepsAMark() throws IOException {
    assertThat(ConfigFiles.read(save("app.conf", "a=1\n\ufeffb=2\n", UTF_8)))
        .containsOnlyKeys("a", "b");
  }

  @ParameterizedTest
  @CsvSource({"windows-1252, grün", "UTF-16LE, green", "UTF-32, green"})
  void nothingSaysWhichEncodingItHas_itIsRefusedWithoutQuotingIt(Charset charset, String secret)
      throws IOException {
    Path file = Files.writeString(folder.resolve("app.conf"), "key=" + secret, charset);

    assertThatThrownBy(() -> ConfigFiles.read(file))
        .hasMessageContaining("app.conf is not UTF-8")
        .hasMessageNotContaining(secret);
  }

  @ParameterizedTest
  @ValueSource(strings = {"export key=green", "key=\"green\"", "key = 'green'", "key=green # why"})
  void lineIsWrittenAsForAShell_itIsRefusedByItsNumber(String line) throws IOException {
    Path file = save("app.conf", "colour = #333\nexport = it's\n" + line, UTF_8);

    assertThatThrownBy(() -> ConfigFiles.read(file))
        .hasMessageContaining("line 3")
        .hasMessageNotContaining("green");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'self' 'unsafe-inline'", "\"a\",\"b\""})
  void valueHasSeveralQuotedParts_itIsReadAsItIs(String value) throws IOException {
    assertThat(ConfigFiles.read(save("app.conf", "key=" + value, UTF_8)))
        .containsEntry("key", value);
  }

  private Path save(String name, String text, Charset charset) throws IOException {
    return Files.writeString(folder.resolve(name), "\ufeff" + text.replace("\n", "\r\n"), charset);
  }
}
