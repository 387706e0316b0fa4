package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;
import tools.jackson.databind.ValueSerializer;

/**
 * How the values of a {@linkplain PlainForms plain type} are stored, and what JSON they have. A
 * stored value that has just this form is certain to be decoded without an error or a change, and
 * so can be written as JSON without being decoded.
 */
abstract class PlainForm {
  private final boolean mayBeNull;

  PlainForm(DeclaredType type) {
    this.mayBeNull = !type.generic.isPrimitive();
  }

  /** Moves past the next value, if it has this form. */
  final boolean matches(ByteSource in) {
    int tag = in.readByte();
    return tag == Tag.NULL ? mayBeNull : matches(tag, in);
  }

  /** For a value that {@link #matches}. */
  final void write(ByteSource in, RowWriter writer) {
    int tag = in.readByte();
    if (tag == Tag.NULL) {
      writer.out.writeNull();
    } else {
      write(tag, in, writer);
    }
  }

  abstract boolean matches(int tag, ByteSource in);

  abstract void write(int tag, ByteSource in, RowWriter writer);

  private static boolean skipsText(int tag, ByteSource in) {
    if (tag == Tag.STRING) {
      in.skipBytes();
    }
    return tag == Tag.STRING;
  }

  static final class Text extends PlainForm {
    Text(DeclaredType type) {
      super(type);
    }

    @Override
    boolean matches(int tag, ByteSource in) {
      return skipsText(tag, in);
    }

    @Override
    void write(int tag, ByteSource in, RowWriter writer) {
      int start = in.skipBytes();
      writer.writeString(in.array(), start, in.index());
    }
  }

  /** A {@link io.tenure.api.Json}, which is stored as its text. */
  static final class Raw extends PlainForm {
    private final int conversion;

    Raw(DeclaredType type, Conversion<?, ?> conversion) {
      super(type);
      this.conversion = conversion.id();
    }

    @Override
    boolean matches(int tag, ByteSource in) {
      return tag == Tag.CONVERTED && in.readByte() == conversion && skipsText(in.readByte(), in);
    }

    @Override
    void write(int tag, ByteSource in, RowWriter writer) {
      in.seek(in.position() + 2);
      int start = in.skipBytes();
      writer.writeJson(in.array(), start, in.index());
    }
  }

  /** A long or an int. */
  static final class Whole extends PlainForm {
    private final int ownTag;

    Whole(DeclaredType type, int ownTag) {
      super(type);
      this.ownTag = ownTag;
    }

    @Override
    boolean matches(int tag, ByteSource in) {
      if (tag == ownTag) {
        in.readUnsigned();
      }
      return tag == ownTag;
    }

    @Override
    void write(int tag, ByteSource in, RowWriter writer) {
      long number = in.readSigned();
      writer.out.writeNumber(tag == Tag.INT ? (int) number : number);
    }
  }

  /** A value without members, such as a time. It is decoded, and left to Jackson. */
  static final class Single extends PlainForm {
    private final DeclaredType type;
    private final int ownTag;
    private final ValueSerializer<Object> serializer;

    /** For a boolean, the tag is {@link Tag#TRUE}. */
    Single(DeclaredType type, int ownTag, ValueSerializer<Object> serializer) {
      super(type);
      this.type = type;
      this.ownTag = ownTag;
      this.serializer = serializer;
    }

    @Override
    boolean matches(int tag, ByteSource in) {
      if (tag != ownTag) {
        return tag == Tag.FALSE && ownTag == Tag.TRUE;
      } else if (type.layout() instanceof ClassLayout.Converted(Conversion<?, ?> conversion)
          && in.peek() != conversion.id()) {
        return false;
      }
      ValueSkipper.skipTagged(tag, in);
      return true;
    }

    @Override
    void write(int tag, ByteSource in, RowWriter writer) {
      in.seek(in.position() - 1);
      serializer.serialize(writer.reader().read(type), writer.out, writer.context);
    }
  }

  /** An enum. */
  static final class Constants extends PlainForm {
    private final ValueSerializer<Object> serializer;

    /** Both are in the order of the stored names. */
    private final Object[] constants;

    private final byte[][] names;

    Constants(DeclaredType type, ValueSerializer<Object> serializer) {
      super(type);
      this.serializer = serializer;
      this.constants = type.boxed.getEnumConstants();
      Arrays.sort(constants, Comparator.comparing(Constants::nameOf, Arrays::compare));
      this.names = Arrays.stream(constants).map(Constants::nameOf).toArray(byte[][]::new);
    }

    private static byte[] nameOf(Object constant) {
      return ((Enum<?>) constant).name().getBytes(UTF_8);
    }

    @Override
    boolean matches(int tag, ByteSource in) {
      return tag == Tag.ENUM && readConstant(in) != null;
    }

    @Override
    void write(int tag, ByteSource in, RowWriter writer) {
      serializer.serialize(readConstant(in), writer.out, writer.context);
    }

    private Object readConstant(ByteSource in) {
      int start = in.skipBytes();
      for (int low = 0, high = names.length - 1; low <= high; ) {
        int index = (low + high) >>> 1;
        byte[] name = names[index];
        int order = Arrays.compare(name, 0, name.length, in.array(), start, in.index());
        if (order == 0) {
          return constants[index];
        }
        low = order < 0 ? index + 1 : low;
        high = order < 0 ? high : index - 1;
      }
      return null;
    }
  }

  /** A record. */
  static final class Members extends PlainForm {
    private final Struct struct;
    private final SerializableString[] names;
    private final PlainForm[] forms;

    /** Both are null unless the record is a variant of a sealed type. */
    private final SerializableString variantMember;

    private final SerializableString variant;

    private volatile boolean isInitialised;

    Members(
        DeclaredType type,
        SerializableString[] names,
        PlainForm[] forms,
        SerializableString variantMember,
        SerializableString variant) {
      super(type);
      this.struct = (Struct) type.layout();
      this.names = names;
      this.forms = forms;
      this.variantMember = variantMember;
      this.variant = variant;
    }

    @Override
    boolean matches(int tag, ByteSource in) {
      if (tag != Tag.STRUCT || in.readCount() != forms.length) {
        return false;
      }
      for (int i = 0; i < forms.length; i++) {
        if (!in.skipText(struct.members[i].nameBytes) || !forms[i].matches(in)) {
          return false;
        }
      }
      if (!isInitialised) {
        // Decoding would run the class's static initialiser here, which may fail.
        var _ = struct.allocate();
        isInitialised = true;
      }
      return true;
    }

    @Override
    void write(int tag, ByteSource in, RowWriter writer) {
      JsonGenerator out = writer.out;
      out.writeStartObject();
      if (variant != null) {
        out.writeName(variantMember);
        out.writeString(variant);
      }
      in.readCount();
      for (int i = 0; i < forms.length; i++) {
        in.skipBytes();
        out.writeName(names[i]);
        forms[i].write(in, writer);
      }
      out.writeEndObject();
    }
  }

  /** A sealed type. */
  static final class Variants extends PlainForm {
    private final byte[][] storedNames;
    private final PlainForm[] forms;

    Variants(DeclaredType type, byte[][] storedNames, PlainForm[] forms) {
      super(type);
      this.storedNames = storedNames;
      this.forms = forms;
    }

    @Override
    boolean matches(int tag, ByteSource in) {
      PlainForm variant = tag == Tag.SUBTYPE ? readVariant(in) : null;
      return variant != null && variant.matches(in.readByte(), in);
    }

    @Override
    void write(int tag, ByteSource in, RowWriter writer) {
      readVariant(in).write(in, writer);
    }

    private PlainForm readVariant(ByteSource in) {
      for (int i = 0; i < forms.length; i++) {
        if (in.skipText(storedNames[i])) {
          return forms[i];
        }
      }
      return null;
    }
  }

  /** A list, a set, an Optional, or a map whose keys are strings. */
  static final class Elements extends PlainForm {
    private final Container container;
    private final PlainForm element;

    Elements(DeclaredType type, Container container, PlainForm element) {
      super(type);
      this.container = container;
      this.element = element;
    }

    @Override
    boolean matches(int tag, ByteSource in) {
      if (tag != Tag.CONTAINER || in.readByte() != container.id()) {
        return false;
      }
      int count = in.readCount();
      for (int i = 0; i < count; i++) {
        if ((container.holdsPairs && !skipsText(in.readByte(), in)) || !element.matches(in)) {
          return false;
        }
      }
      return container != Container.OPTIONAL || count == 1;
    }

    @Override
    void write(int tag, ByteSource in, RowWriter writer) {
      in.readByte();
      int count = in.readCount();
      if (container == Container.OPTIONAL) {
        element.write(in, writer);
      } else if (container.holdsPairs) {
        writer.out.writeStartObject();
        for (int i = 0; i < count; i++) {
          in.readByte();
          writer.out.writeName(in.readText());
          element.write(in, writer);
        }
        writer.out.writeEndObject();
      } else {
        writer.out.writeStartArray();
        for (int i = 0; i < count; i++) {
          element.write(in, writer);
        }
        writer.out.writeEndArray();
      }
    }
  }
}
