package io.tenure.runtime.values;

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

  /** A value without members, such as a time or a constant. It is decoded, and left to Jackson. */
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
      } else if (tag == Tag.ENUM) {
        return type.constantNamed(in.readText()) != null;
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
