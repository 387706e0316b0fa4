package io.tenure.admin;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Violation;
import io.tenure.runtime.fields.FieldRanges;
import io.tenure.wire.KeyRange;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The keys of an object's state that an operator wants to see, as ranges in their order. */
public record StateSelection(List<KeyRange> ranges) {
  public static final StateSelection ALL =
      new StateSelection(List.of(range(ByteString.EMPTY, StateKeys.LASTING)));

  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /**
   * A field, or unless the key is null, one entry of it.
   *
   * @throws IllegalArgumentException if the name or the key is too long
   */
  public static StateSelection of(String field, String key) {
    List<KeyRange> ranges = new ArrayList<>();
    try {
      FieldRanges.forEach(field, key, (from, to) -> ranges.add(range(from, to)));
    } catch (Violation e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    return new StateSelection(ranges);
  }

  /** Without the keys below this one. */
  public StateSelection from(ByteString first) {
    return new StateSelection(
        ranges.stream()
            .filter(it -> ORDER.compare(first, it.getTo()) < 0)
            .map(it -> ORDER.compare(it.getFrom(), first) < 0 ? range(first, it.getTo()) : it)
            .toList());
  }

  /** The fingerprints of maps' types mean nothing to an operator, and are left out. */
  public boolean shows(ByteString key) {
    return !FieldRanges.isFingerprint(key)
        && ranges.stream()
            .anyMatch(
                it -> ORDER.compare(it.getFrom(), key) <= 0 && ORDER.compare(key, it.getTo()) < 0);
  }

  private static KeyRange range(ByteString from, ByteString to) {
    return KeyRange.newBuilder().setFrom(from).setTo(to).build();
  }
}
