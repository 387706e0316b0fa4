package io.tenure.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Any bytes as a call, a reply or events. They are refused, or mean the same to every reader. */
public final class CallRecordsFuzzer {
  private CallRecordsFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    try {
      check(Call.readRecord(ByteBuffer.wrap(input)));
    } catch (IOException _) {
      // The link closes its connection.
    }
    try {
      Reply reply = Reply.readRecord(ByteBuffer.wrap(input));
      assertThat(FlatRecords.overLink(reply)).isEqualTo(reply);
      assertThat(reply.getStatus()).isEqualTo(reply.fields().getStatus());
    } catch (IOException _) {
      // The same.
    }
    try {
      Events events = Events.readRecord(ByteBuffer.wrap(input));
      assertThat(FlatRecords.overLink(events)).isEqualTo(events);
      assertThat(events.getDataList()).isEqualTo(events.fields().getDataList());
    } catch (IOException _) {
      // The same.
    }
  }

  private static void check(Call call) {
    assertThat(FlatRecords.overLink(call)).isEqualTo(call);
    assertThat((call.getObject() + call.getMethod() + call.getKey()).getBytes(UTF_8))
        .isEqualTo(call.body().text());
    assertThat(call.body().share()).isEqualTo(Shares.of(call.getObject()));
    assertThat(call.hasOrder() && call.hasSubscribe()).isFalse();
  }
}
