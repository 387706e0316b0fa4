package io.tenure.runtime.fields;

import io.tenure.runtime.Rows;
import io.tenure.runtime.values.PlainRows;
import io.tenure.runtime.values.RowWriter;
import java.util.BitSet;

/**
 * The values of some rows of a plain type, each decoded when it is first asked for. Whatever could
 * fail or run the user's code has been done when this is made. So any thread may ask, at any time,
 * as it may with a copy that was decoded at once.
 */
final class UnreadRows<V> {
  private static final Object NULL = new Object();

  final Rows rows;

  private final StoredField<V, ?> field;
  private final FieldCodec codec;
  private final PlainRows plain;

  /** Null until a row is decoded. Code may change such a value, so it then counts for the row. */
  private Object[] decoded;

  UnreadRows(StoredField<V, ?> field, FieldCodec codec, PlainRows plain, Rows rows) {
    this.field = field;
    this.codec = codec;
    this.plain = plain;
    this.rows = rows;
    BitSet others = plain.findOthers(rows);
    if (others != null) {
      others.stream().forEach(this::get);
    }
  }

  @SuppressWarnings("unchecked") // The array holds only what the field has decoded.
  synchronized V get(int row) {
    decoded = decoded != null ? decoded : new Object[rows.size()];
    if (decoded[row] == null) {
      V value = field.decode(codec, rows.value(row), _ -> {});
      decoded[row] = value == null ? NULL : value;
    }
    return NULL.equals(decoded[row]) ? null : (V) decoded[row];
  }

  void write(int row, RowWriter writer) {
    if (decoded == null || decoded[row] == null) {
      plain.write(rows, row, writer);
    } else {
      writer.writeDecoded(get(row));
    }
  }
}
