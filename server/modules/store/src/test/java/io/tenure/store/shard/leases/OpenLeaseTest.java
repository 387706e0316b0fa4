package io.tenure.store.shard.leases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Hashes;
import io.tenure.wire.Lease;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OpenLeaseTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void oneIsUsedAgainForLeasesWithAnyFields_eachComesOutAsItWentIn() {
    var open = new OpenLease();
    for (int i = 0; i < 5000; i++) {
      Lease lease = randomLease();

      open.load(lease);

      assertThat(open.toMessage()).isEqualTo(lease);
    }
  }

  @Test
  void aNameIsNotAscii_itsRowsAreWhereEarlierReleasesPutThem() {
    for (String object : new String[] {"chat/plain", "chat/café 🔑"}) {
      assertThat(Rows.state(object)).startsWith(Rows.seriesWithHash((int) Hashes.of(object)));
    }
  }

  private Lease randomLease() {
    Lease.Builder lease = Lease.newBuilder();
    for (FieldDescriptor field : Lease.getDescriptor().getFields()) {
      if (random.nextBoolean() && field.isRepeated()) {
        lease.addRepeatedField(field, randomValueOf(field));
      } else if (random.nextBoolean() && !field.isRepeated()) {
        lease.setField(field, randomValueOf(field));
      }
    }
    if (random.nextBoolean()) {
      var later = UnknownFieldSet.Field.newBuilder().addVarint(1).addFixed32(2).addFixed64(3);
      lease.setUnknownFields(UnknownFieldSet.newBuilder().addField(999, later.build()).build());
    }
    return lease.build();
  }

  private Object randomValueOf(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case LONG -> Long.valueOf(random.nextLong() >> random.nextInt(64));
      case INT -> Integer.valueOf(random.nextInt() >> random.nextInt(32));
      case BOOLEAN -> true;
      case ENUM -> field.getEnumType().getValues().getLast();
      case BYTE_STRING -> ByteString.copyFromUtf8("x".repeat(random.nextInt(300)));
      default -> Lease.newBuilder().newBuilderForField(field).build();
    };
  }
}
