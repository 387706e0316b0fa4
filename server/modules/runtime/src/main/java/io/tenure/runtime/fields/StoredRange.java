package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.Range;
import io.tenure.runtime.Rows;
import java.util.Comparator;
import java.util.SequencedMap;

/** The entries of a map whose stored keys lie in [lower, upper). */
record StoredRange<V>(StoredMap<V> map, ByteString lower, ByteString upper) implements Range<V> {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  @Override
  public Range<V> from(String key) {
    return within(map.storedKey(key), upper);
  }

  @Override
  public Range<V> after(String key) {
    return within(FieldKeys.successor(map.storedKey(key)), upper);
  }

  @Override
  public Range<V> before(String key) {
    return within(lower, map.storedKey(key));
  }

  @Override
  public Range<V> withPrefix(String prefix) {
    ByteString start = map.storedKey(prefix);
    return within(start, start.concat(FieldKeys.AFTER_TEXT));
  }

  @Override
  public SequencedMap<String, V> first(int limit) {
    return map.entriesOf(read(limit, /* downwards= */ false));
  }

  @Override
  public SequencedMap<String, V> last(int limit) {
    return map.entriesOf(read(limit, /* downwards= */ true).reversed());
  }

  private Range<V> within(ByteString from, ByteString to) {
    return new StoredRange<>(
        map,
        ORDER.compare(from, lower) > 0 ? from : lower,
        ORDER.compare(to, upper) < 0 ? to : upper);
  }

  private Rows read(int limit, boolean downwards) {
    if (limit < 0) {
      throw new IllegalArgumentException("limit is negative: " + limit);
    }
    return limit == 0 || ORDER.compare(lower, upper) >= 0
        ? new Rows(0)
        : Rows.of(map.state().range(lower, upper, limit, downwards));
  }
}
