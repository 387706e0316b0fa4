package io.tenure.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ChecksumsTest {
  @Test
  void aBodyInSeveralKindsOfPieces_hasTheChecksumOfItsBytes() {
    byte[] bytes = new byte[3000];
    new Random(1).nextBytes(bytes);
    ByteBuffer direct = ByteBuffer.allocateDirect(1000).put(bytes, 2000, 1000).flip();
    ByteString body =
        ByteString.copyFrom(bytes, 0, 1000)
            .concat(UnsafeByteOperations.unsafeWrap(bytes, 1000, 1000))
            .concat(UnsafeByteOperations.unsafeWrap(direct));
    var expected = new CRC32C();
    expected.update(bytes);

    assertThat(Checksums.of(body)).isEqualTo((int) expected.getValue());
    assertThat(body.toByteArray()).isEqualTo(bytes);
  }
}
