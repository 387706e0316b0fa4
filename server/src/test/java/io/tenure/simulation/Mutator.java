package io.tenure.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.Entry;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Rejection;
import io.tenure.wire.Rejections;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.List;

/** Changes messages so that they still decode, but make no sense. */
final class Mutator {
  private static final List<Long> LONGS =
      List.of(0L, 1L, 2L, 3L, -1L, -2L, 1000L, 1L << 32, 1L << 62, Long.MAX_VALUE, Long.MIN_VALUE);
  private static final List<Integer> INTS =
      List.of(0, 1, 2, 3, -1, -2, 63, 1000, 1 << 30, Integer.MAX_VALUE, Integer.MIN_VALUE);
  private static final List<Double> DOUBLES =
      List.of(0.0, -1.0, 1e300, Double.NaN, Double.POSITIVE_INFINITY);
  private static final List<String> TEXTS =
      List.of("", "/", "nowhere", "x:99999", "\0", "%s", "é/é", "tape/" + "x".repeat(70_000));
  private static final List<String> JSON = List.of("", "{", "null", "[]", "{}", "\"\"", "1");
  private static final int MOST_SEEN = 200;

  private final World world;

  /** Real names and keys, which get further than made-up ones. */
  private final List<String> seenTexts = new ArrayList<>(List.of("a"));

  private final List<ByteString> seenBytes = new ArrayList<>(List.of(ByteString.EMPTY));

  Mutator(World world, List<String> meaningfulTexts) {
    this.world = world;
    seenTexts.addAll(meaningfulTexts);
  }

  Message mutate(Message message) {
    if (message instanceof Entry row && StateKeys.isLasting(row.getKey()) && world.chance(0.7)) {
      return mutateValueOf(row);
    }
    Message.Builder builder = message.toBuilder();
    do {
      change(builder);
    } while (world.chance(0.4));
    return builder.build();
  }

  /** The rows of an outbox are messages too. */
  private Entry mutateValueOf(Entry row) {
    Message.Builder value =
        switch (row.getKey().byteAt(0)) {
          case StateKeys.OUTBOX_ITEM -> OutboxItem.newBuilder();
          case StateKeys.LAST_SENT, StateKeys.LAST_RECEIVED -> ChannelPosition.newBuilder();
          default -> OutboxHead.newBuilder();
        };
    try {
      value.mergeFrom(row.getValue());
    } catch (InvalidProtocolBufferException _) {
      // An earlier change has spoilt it already.
      return row;
    }
    return row.toBuilder().setValue(mutate(value.build()).toByteString()).build();
  }

  private void change(Message.Builder builder) {
    List<FieldDescriptor> present = List.copyOf(builder.getAllFields().keySet());
    List<FieldDescriptor> nested =
        present.stream()
            .filter(it -> it.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
            .toList();
    List<FieldDescriptor> fields = builder.getDescriptorForType().getFields();
    if (fields.isEmpty()) {
      return;
    }
    FieldDescriptor field =
        world.pick(
            !nested.isEmpty() && world.chance(0.6)
                ? nested
                : !present.isEmpty() && world.chance(0.5) ? present : fields);
    if (world.chance(0.1)) {
      builder.clearField(field);
    } else if (!field.isRepeated()) {
      builder.setField(field, otherThan(builder.getField(field), field));
    } else if (builder.getRepeatedFieldCount(field) == 0) {
      builder.addRepeatedField(field, otherThan(blank(builder, field), field));
    } else {
      int index = world.random.nextInt(builder.getRepeatedFieldCount(field));
      Object old = builder.getRepeatedField(field, index);
      if (world.chance(0.2)) {
        builder.addRepeatedField(field, old);
      } else {
        builder.setRepeatedField(field, index, otherThan(old, field));
      }
    }
  }

  private static Object blank(Message.Builder builder, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> builder.newBuilderForField(field).build();
      case INT -> 0;
      case LONG -> 0L;
      case BYTE_STRING -> ByteString.EMPTY;
      default -> "";
    };
  }

  private Object otherThan(Object old, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> mutate((Message) old);
      case BOOLEAN -> !(Boolean) old;
      case INT -> world.chance(0.2) ? (Integer) old + 1 : world.pick(INTS);
      case LONG -> world.chance(0.3) ? (Long) old + world.random.nextInt(-2, 3) : world.pick(LONGS);
      case FLOAT -> world.pick(DOUBLES).floatValue();
      case DOUBLE -> world.pick(DOUBLES);
      case STRING -> world.pick(world.chance(0.5) ? TEXTS : remember(seenTexts, (String) old));
      case BYTE_STRING -> otherThan((ByteString) old);
      case ENUM ->
          world.chance(0.3)
              ? field.getEnumType().findValueByNumberCreatingIfUnknown(77)
              : world.pick(field.getEnumType().getValues());
    };
  }

  private ByteString otherThan(ByteString old) {
    remember(seenBytes, old);
    if (world.chance(0.1)) {
      return Rejections.encode((Rejection) mutate(Rejection.newBuilder().setCode("no").build()));
    }
    byte[] bytes = old.isEmpty() ? new byte[1] : old.toByteArray();
    int index = world.random.nextInt(bytes.length);
    bytes[index] = (byte) (world.chance(0.5) ? world.random.nextInt() : bytes[index] + 1);
    return switch (world.random.nextInt(6)) {
      case 0 -> ByteString.copyFromUtf8(world.pick(JSON));
      case 1 -> world.pick(seenBytes);
      case 2 -> old.substring(0, index);
      case 3 ->
          ByteString.copyFrom(new byte[] {world.pick(List.of(4, 0xf0, 0xf1, 0xff)).byteValue()});
      default -> ByteString.copyFrom(bytes);
    };
  }

  private static <T> List<T> remember(List<T> seen, T value) {
    if (seen.size() < MOST_SEEN && !seen.contains(value)) {
      seen.add(value);
    }
    return seen;
  }
}
