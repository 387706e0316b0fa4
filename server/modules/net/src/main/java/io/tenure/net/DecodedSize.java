package io.tenure.net;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.tenure.wire.BatchResult;
import io.tenure.wire.CallFields;
import io.tenure.wire.FlatMessage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Estimates the heap that a decoded message takes. An element of a list can be two bytes on the
 * wire and several objects in memory, so the encoded size alone may be far too small.
 */
final class DecodedSize {
  private static final int OBJECT_BYTES = 64;

  /** Most messages are this small beside their payload, and have too few fields to count. */
  private static final int UNCOUNTED_BYTES = 256;

  /** Each number's values are kept in five lists, and those in a map. */
  private static final int OBJECTS_PER_UNKNOWN_NUMBER = 4;

  /** The fields of each type that are lists or messages. */
  private static final Map<Descriptor, List<FieldDescriptor>> CONTAINERS =
      new ConcurrentHashMap<>();

  private DecodedSize() {}

  static long of(Message message) {
    if (message instanceof FlatMessage flat) {
      Message rare = flat.rareOrNull();
      return flat.heapBytes() + (rare == null ? 0 : of(rare));
    }
    int encodedBytes = message.getSerializedSize();
    boolean hasFewFields = encodedBytes - payloadBytes(message) <= UNCOUNTED_BYTES;
    return encodedBytes + (hasFewFields ? 0 : OBJECT_BYTES * objectsIn(message));
  }

  /** The size of the fields that make an honest message large. Each is a single array. */
  private static int payloadBytes(Message message) {
    return switch (message) {
      case CallFields rare -> rare.getCaller().getClaims().size();
      case BatchResult result ->
          result.getShares().size()
              + result.getVacantShares().size()
              + result.getClosedShares().size();
      default -> 0;
    };
  }

  private static long objectsIn(Message message) {
    long objects = objectsIn(message.getUnknownFields());
    for (FieldDescriptor field :
        CONTAINERS.computeIfAbsent(message.getDescriptorForType(), DecodedSize::containersOf)) {
      if (!field.isRepeated()) {
        objects += message.hasField(field) ? 1 + objectsIn((Message) message.getField(field)) : 0;
        continue;
      }
      List<?> elements = (List<?>) message.getField(field);
      objects += elements.size();
      if (isMessage(field)) {
        for (Object element : elements) {
          objects += objectsIn((Message) element);
        }
      }
    }
    return objects;
  }

  private static long objectsIn(UnknownFieldSet unknown) {
    if (unknown.getSerializedSize() == 0) {
      return 0;
    }
    long objects = 0;
    for (UnknownFieldSet.Field field : unknown.asMap().values()) {
      objects += OBJECTS_PER_UNKNOWN_NUMBER;
      objects += field.getVarintList().size();
      objects += field.getFixed32List().size();
      objects += field.getFixed64List().size();
      objects += field.getLengthDelimitedList().size();
      for (UnknownFieldSet group : field.getGroupList()) {
        objects += 1 + objectsIn(group);
      }
    }
    return objects;
  }

  private static List<FieldDescriptor> containersOf(Descriptor type) {
    return type.getFields().stream().filter(it -> it.isRepeated() || isMessage(it)).toList();
  }

  private static boolean isMessage(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
  }
}
