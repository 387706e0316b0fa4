package io.tenure.host.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.flow.Deadline;
import io.tenure.host.object.Request;
import io.tenure.host.object.Work;
import io.tenure.wire.Call;
import java.util.List;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  @Test
  void aRawBodyAndItsQuery_haveTheFingerprintOfTheSameCallInJson() {
    Call raw =
        call("{ \"é\" : \"12\", \"list\":\"[1, {\\\"a\\\":null}]\",\n\"name\": \"true\", \"odd\":\"[1\", \"body\" :{\"$bytes\":\"AA==\"}}")
            .addAllStringArguments(List.of("body", "name", "body"))
            .build();
    Call json =
        call("{\"body\":{\"$bytes\":\"AA==\"},\"odd\":\"[1\",\"name\":\"true\",\"list\":[1,{\"a\":null}],\"é\":12}")
            .build();

    assertThat(
            Fingerprints.asJson(
                new Request(null, raw, Work.Invoke.METHOD, (_, _, _) -> {}, Deadline.NEVER)))
        .isEqualTo(Fingerprints.of(json))
        .isNotEqualTo(Fingerprints.of(raw));
  }

  private static Call.Builder call(String arguments) {
    return Call.newBuilder()
        .setMethod("put")
        .setArguments(ByteString.copyFromUtf8("###" + arguments).substring(3));
  }
}
