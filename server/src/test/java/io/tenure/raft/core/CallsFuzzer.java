package io.tenure.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.wire.RaftMessage.Call;

/**
 * Any bytes as the body of an append. They are refused, or else are entries that encode to them.
 */
public final class CallsFuzzer {
  private CallsFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    ByteString body = ByteString.copyFrom(input);
    Call.Builder call = Call.newBuilder().setKind(Call.Kind.APPEND).setTerm(1000).setBody(body);
    Calls.Checked checked;
    try {
      checked = Calls.check(call.setChecksum(Calls.checksumOf(call)).build());
    } catch (IllegalArgumentException _) {
      return;
    }
    assertThat(Calls.bodyOf(checked.entries())).isEqualTo(body);
    checked.entries().forEach(new Outline()::add);
  }
}
