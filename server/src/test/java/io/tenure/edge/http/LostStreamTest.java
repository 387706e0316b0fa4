package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.payload.WebAnswer;
import io.tenure.wire.Status;
import org.junit.jupiter.api.Test;

/** A handler has answered with an effect's stream, which the object's owner does not have. */
class LostStreamTest {
  private final TillNode till = new TillNode();

  @Test
  void ownerHasChangedSinceTheAnswer_theResponseBreaksOff() {
    assertThat(responseIfEpochRisesBy(1))
        .startsWith("HTTP/1.1 200")
        .contains("transfer-encoding: chunked")
        .doesNotContain("\r\n0\r\n");
  }

  @Test
  void ownerIsTheSame_soTheRequestIsARepeat_itsKeyHasExpired() {
    assertThat(responseIfEpochRisesBy(0)).startsWith("HTTP/1.1 422").contains("key_expired");
  }

  private String responseIfEpochRisesBy(int step) {
    var streamed = WebAnswer.newBuilder().setStatus(200).setStreamedEffect("gone").build();
    till.node.forger =
        reply -> {
          if (reply.getStatus() == Status.NOT_FOUND) {
            return reply.toBuilder().setEpoch(reply.getEpoch() + step).build();
          }
          return reply.getValue().isEmpty()
              ? reply
              : reply.toBuilder().setValue(streamed.toByteString()).build();
        };
    return till.post(TillNode.HTTP + "/tip", "", "Idempotency-Key: k");
  }
}
