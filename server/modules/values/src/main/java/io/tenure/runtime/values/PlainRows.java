package io.tenure.runtime.values;

import io.tenure.api.Json;
import io.tenure.runtime.Rows;
import java.util.BitSet;

/** The stored values of one {@linkplain PlainForms plain type}, in one version. */
public final class PlainRows {
  private final PlainForm form;
  private final int version;

  /** Whether a value is stored as its JSON, without a marker. */
  private final boolean isText;

  PlainRows(DeclaredType type, PlainForm form, int version) {
    this.form = form;
    this.version = version;
    this.isText = type.boxed == Json.class && version == ValueCodec.FIRST_VERSION;
  }

  /**
   * Finds the rows that have to be decoded at once: those of another version or with other members,
   * and whatever else is not stored just as this type would store it. Null if there are none.
   */
  public BitSet findOthers(Rows rows) {
    BitSet others = null;
    var in = new ByteSource();
    for (int row = 0; row < rows.size(); row++) {
      in.moveTo(rows.valueArray(row), rows.valueStart(row), rows.valueEnd(row));
      if (!matches(in)) {
        others = others != null ? others : new BitSet();
        others.set(row);
      }
    }
    return others;
  }

  private boolean matches(ByteSource in) {
    try {
      if (in.isAtEnd()) {
        return false;
      } else if (in.readByte() != ValueCodec.MARKER) {
        return isText;
      }
      return !isText && in.readByte() == version && form.matches(in) && !in.hasOverrun();
    } catch (IndexOutOfBoundsException | ArithmeticException | UnfitValue _) {
      // It is damaged, which decoding will report.
      return false;
    }
  }

  /** For a row that is not among the {@linkplain #findOthers others}. */
  public void write(Rows rows, int row, RowWriter writer) {
    if (isText) {
      writer.writeJson(rows.valueArray(row), rows.valueStart(row), rows.valueEnd(row));
    } else {
      writer.in.moveTo(rows.valueArray(row), rows.valueStart(row), rows.valueEnd(row));
      writer.in.seek(2);
      form.write(writer.in, writer);
    }
  }
}
