package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.DurableObject;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class EdgeChecksTest {
  private static final int MIB = 1 << 20;

  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Scale extends DurableObject {
    public String text(String text) {
      return text.length() + " letters";
    }

    public String bytes(byte[] bytes) {
      return bytes.length + " bytes";
    }

    @Override
    protected WebResponse onRequest(WebRequest request) {
      return WebResponse.text(200, request.method());
    }
  }

  @Test
  void aNameThatAnEdgeRefuses_isRefused() {
    assertThat(scale("é".repeat(128)).call(Scale::text, "a")).isEqualTo("1 letters");
    assertThatThrownBy(() -> scale("é".repeat(129))).hasMessageContaining("1 to 256 bytes");
    assertThatThrownBy(() -> scale("")).hasMessageContaining("1 to 256 bytes");
  }

  @Test
  void argumentsOfOverOneMiB_areRefused_andBytesCountWithoutBase64() {
    TestObject<Scale> scale = scale("x");

    assertThat(scale.call(Scale::bytes, new byte[MIB])).isEqualTo(MIB + " bytes");
    assertThatThrownBy(() -> scale.call(Scale::bytes, new byte[MIB + 1]))
        .hasMessageContaining("1 MiB");
    assertThatThrownBy(() -> scale.call(Scale::text, "a".repeat(MIB)))
        .hasMessageContaining("1 MiB");
  }

  @Test
  void aRequestThatAnEdgeRefuses_isRefused() {
    WebRequest post = WebRequest.of("POST", "/");

    assertThat(scale("x").request(post.withBody("a".repeat(MIB))).status()).isEqualTo(200);
    assertThatThrownBy(() -> scale("x").request(post.withBody("a".repeat(MIB + 1))))
        .hasMessageContaining("1 MiB");
    assertThatThrownBy(() -> scale("x").request(WebRequest.of("GET", "/open/%2e./x")))
        .hasMessageContaining("no segment");
  }

  @Test
  void theResponseToAHead_hasNoBody() {
    assertThat(scale("x").request(WebRequest.of("HEAD", "/")).body()).isEmpty();
  }

  private TestObject<Scale> scale(String name) {
    return tenure.object(Scale.class, name);
  }
}
