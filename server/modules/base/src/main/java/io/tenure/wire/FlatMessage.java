package io.tenure.wire;

import com.google.protobuf.AbstractMessage;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.Map;

/**
 * A message of which there is one for each request. It holds its common fields itself, and a link
 * carries those at fixed offsets. Its rare fields are one protobuf message, which is mostly absent.
 *
 * <p>It passes through outboxes and receivers like any other message. Whatever treats it as
 * protobuf, to print, compare or forge it, sees the message that {@link #fields} returns. That is
 * slow, and no ordinary call does it.
 */
public abstract class FlatMessage extends AbstractMessage {
  /** Roughly what the objects of a flat message take, beside their text and payload. */
  static final int OVERHEAD_BYTES = 256;

  /** The flat message that has these fields. A message of any other kind is returned as it is. */
  public static Message of(Message fields) {
    return switch (fields) {
      case CallFields call -> Call.of(call);
      case ReplyFields reply -> Reply.of(reply);
      case EventsFields events -> Events.of(events.toBuilder());
      default -> fields;
    };
  }

  /** All of its fields, the common ones too. */
  public abstract Message fields();

  /** Its rare fields, or null if it has none. */
  public abstract Message rareOrNull();

  /** An estimate of the heap that it takes without its rare fields. */
  public abstract int heapBytes();

  /** The length of its record on a link. */
  public abstract int recordBytes();

  public abstract void writeRecord(CodedOutputStream out) throws IOException;

  @Override
  public int getSerializedSize() {
    return fields().getSerializedSize();
  }

  @Override
  public void writeTo(CodedOutputStream out) throws IOException {
    fields().writeTo(out);
  }

  @Override
  public Parser<? extends Message> getParserForType() {
    return fields().getParserForType();
  }

  @Override
  public Descriptor getDescriptorForType() {
    return fields().getDescriptorForType();
  }

  @Override
  public Map<FieldDescriptor, Object> getAllFields() {
    return fields().getAllFields();
  }

  @Override
  public boolean hasField(FieldDescriptor field) {
    return fields().hasField(field);
  }

  @Override
  public Object getField(FieldDescriptor field) {
    return fields().getField(field);
  }

  @Override
  public int getRepeatedFieldCount(FieldDescriptor field) {
    return fields().getRepeatedFieldCount(field);
  }

  @Override
  public Object getRepeatedField(FieldDescriptor field, int index) {
    return fields().getRepeatedField(field, index);
  }

  @Override
  public UnknownFieldSet getUnknownFields() {
    return fields().getUnknownFields();
  }

  /** As with its message, whatever treats it as protobuf goes through all of the fields. */
  public abstract static class Builder<B extends Builder<B>> extends AbstractMessage.Builder<B> {
    @Override
    public abstract FlatMessage build();

    /** Replaces all that it holds. */
    abstract B load(Message.Builder fields);

    private Message.Builder fields() {
      return build().fields().toBuilder();
    }

    @Override
    public FlatMessage buildPartial() {
      return build();
    }

    @Override
    public boolean isInitialized() {
      return true;
    }

    @Override
    public Descriptor getDescriptorForType() {
      return getDefaultInstanceForType().getDescriptorForType();
    }

    @Override
    public Map<FieldDescriptor, Object> getAllFields() {
      return fields().getAllFields();
    }

    @Override
    public boolean hasField(FieldDescriptor field) {
      return fields().hasField(field);
    }

    @Override
    public Object getField(FieldDescriptor field) {
      return fields().getField(field);
    }

    @Override
    public int getRepeatedFieldCount(FieldDescriptor field) {
      return fields().getRepeatedFieldCount(field);
    }

    @Override
    public Object getRepeatedField(FieldDescriptor field, int index) {
      return fields().getRepeatedField(field, index);
    }

    @Override
    public UnknownFieldSet getUnknownFields() {
      return fields().getUnknownFields();
    }

    @Override
    public Message.Builder newBuilderForField(FieldDescriptor field) {
      return fields().newBuilderForField(field);
    }

    @Override
    public B setField(FieldDescriptor field, Object value) {
      return load(fields().setField(field, value));
    }

    @Override
    public B clearField(FieldDescriptor field) {
      return load(fields().clearField(field));
    }

    @Override
    public B setRepeatedField(FieldDescriptor field, int index, Object value) {
      return load(fields().setRepeatedField(field, index, value));
    }

    @Override
    public B addRepeatedField(FieldDescriptor field, Object value) {
      return load(fields().addRepeatedField(field, value));
    }

    @Override
    public B setUnknownFields(UnknownFieldSet unknown) {
      return load(fields().setUnknownFields(unknown));
    }
  }
}
