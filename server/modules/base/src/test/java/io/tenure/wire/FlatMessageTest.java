package io.tenure.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlatMessageTest {
  private static final Call CALL =
      Call.newBuilder()
          .setBody(CallBody.of("a/b", "m", "k", ByteString.copyFromUtf8("{}")))
          .build();

  @Test
  void eachFieldOfAFlatMessage_crossesALinkAndChangesNoOther() {
    for (Message empty :
        List.of(
            CallFields.getDefaultInstance(),
            ReplyFields.getDefaultInstance(),
            EventsFields.getDefaultInstance())) {
      for (FieldDescriptor field : empty.getDescriptorForType().getFields()) {
        Message.Builder fields = empty.toBuilder();
        Object value = someValue(fields, field);
        fields.setField(field, field.isRepeated() ? List.of(value) : value);

        var arrived = (FlatMessage) FlatRecords.overLink(FlatMessage.of(fields.build()));

        assertThat(arrived.fields()).isEqualTo(fields.build());
      }
    }
  }

  @Test
  void aRecordThatIsCutShort_isRefused() {
    byte[] record = FlatRecords.bytesOf(CALL);
    for (int length = 0; length < record.length; length++) {
      ByteBuffer cut = ByteBuffer.wrap(record, 0, length);
      assertThatIOException().isThrownBy(() -> Call.readRecord(cut));
    }
  }

  @Test
  void eventsThatAreCutShort_areRefused() {
    byte[] record =
        FlatRecords.bytesOf(Events.of(1, List.of(CALL.getArguments(), ByteString.EMPTY), false));
    for (int length = 0; length < record.length; length++) {
      ByteBuffer cut = ByteBuffer.wrap(record, 0, length);
      assertThatIOException().isThrownBy(() -> Events.readRecord(cut));
    }
  }

  /** Otherwise two texts could be one name to a shard, and two to a host. */
  @Test
  void aNameThatIsNotUtf8_isRefused() {
    byte[] record = FlatRecords.bytesOf(CALL);
    int textAt = record.length - CALL.body().size();
    for (int at = textAt; at < textAt + CALL.body().text().length; at++) {
      byte[] damaged = Arrays.copyOf(record, record.length);
      damaged[at] = (byte) 0xc3;
      assertThatIOException()
          .isThrownBy(() -> Call.readRecord(ByteBuffer.wrap(damaged)))
          .withMessageContaining("UTF-8");
    }
  }

  @Test
  void aNameInAnyScript_hasTheShareOfItsString() {
    for (String name : List.of("room/plain", "room/größe", "room/😀")) {
      assertThat(CallBody.of(name, "m", "", ByteString.EMPTY).share()).isEqualTo(Shares.of(name));
    }
  }

  @Test
  void withoutTokens_theRivalIsTheMarker_andIsNotSent() {
    Call.Builder call = CALL.toBuilder();
    CallerKeys.assign(call, CallerInfo.getDefaultInstance());

    var arrived = (Call) FlatRecords.overLink(call.build());

    assertThat(arrived.isPlain()).isTrue();
    assertThat(arrived.getRivalKey()).isEqualTo(CallerKeys.scoped("", "k"));
  }

  private static Object someValue(Message.Builder fields, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> -7;
      case LONG -> Long.MIN_VALUE + 7;
      case BOOLEAN -> true;
      case STRING -> "größe";
      case BYTE_STRING -> ByteString.copyFromUtf8("{}");
      case ENUM -> field.getEnumType().getValues().getLast();
      case MESSAGE -> fields.newBuilderForField(field).build();
      case FLOAT, DOUBLE -> throw new AssertionError(field);
    };
  }
}
