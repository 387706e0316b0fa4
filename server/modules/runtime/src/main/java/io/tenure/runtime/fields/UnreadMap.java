package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.Unread;
import io.tenure.runtime.values.RowWriter;
import java.io.Serializable;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;

/**
 * Entries of a map. Asking for the first or the last, as for the key of the next page, decodes only
 * that one. Any other use decodes them all into a LinkedHashMap, which then does all the work, and
 * makes all the views.
 */
final class UnreadMap<V> extends AbstractMap<String, V>
    implements SequencedMap<String, V>, Unread, Serializable {
  private static final long serialVersionUID = 1;

  private final transient ByteString prefix;

  /** Null once all are decoded. It has at least one row. */
  private transient volatile UnreadRows<V> unread;

  private transient SequencedMap<String, V> entries;

  UnreadMap(ByteString prefix, UnreadRows<V> unread) {
    this.prefix = prefix;
    this.unread = unread;
  }

  @Override
  public SequencedMap<String, V> decoded() {
    UnreadRows<V> rest = unread;
    if (rest != null) {
      synchronized (rest) {
        if (unread != null) {
          SequencedMap<String, V> all = LinkedHashMap.newLinkedHashMap(rest.rows.size());
          for (int row = 0; row < rest.rows.size(); row++) {
            all.put(FieldKeys.mapKey(prefix, rest.rows, row), rest.get(row));
          }
          entries = all;
          unread = null;
        }
      }
    }
    return entries;
  }

  @Override
  public boolean isDecoded() {
    return unread == null;
  }

  @Override
  public boolean tryToWrite(JsonGenerator out, SerializationContext context) {
    UnreadRows<V> rest = unread;
    if (rest == null) {
      return false;
    }
    var writer = new RowWriter(out, context);
    out.writeStartObject();
    for (int row = 0; row < rest.rows.size(); row++) {
      out.writeName(FieldKeys.mapKey(prefix, rest.rows, row));
      rest.write(row, writer);
    }
    out.writeEndObject();
    return true;
  }

  @Override
  public int size() {
    UnreadRows<V> rest = unread;
    return rest != null ? rest.rows.size() : entries.size();
  }

  @Override
  public Map.Entry<String, V> firstEntry() {
    UnreadRows<V> rest = unread;
    return rest != null ? entry(rest, 0) : entries.firstEntry();
  }

  @Override
  public Map.Entry<String, V> lastEntry() {
    UnreadRows<V> rest = unread;
    return rest != null ? entry(rest, rest.rows.size() - 1) : entries.lastEntry();
  }

  private Map.Entry<String, V> entry(UnreadRows<V> rest, int row) {
    return new SimpleImmutableEntry<>(FieldKeys.mapKey(prefix, rest.rows, row), rest.get(row));
  }

  @Override
  public V get(Object key) {
    return decoded().get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return decoded().containsKey(key);
  }

  @Override
  public V put(String key, V value) {
    return decoded().put(key, value);
  }

  @Override
  public V putFirst(String key, V value) {
    return decoded().putFirst(key, value);
  }

  @Override
  public V putLast(String key, V value) {
    return decoded().putLast(key, value);
  }

  @Override
  public V remove(Object key) {
    return decoded().remove(key);
  }

  @Override
  public Set<String> keySet() {
    return decoded().keySet();
  }

  @Override
  public Collection<V> values() {
    return decoded().values();
  }

  @Override
  public Set<Map.Entry<String, V>> entrySet() {
    return decoded().entrySet();
  }

  @Override
  public SequencedSet<String> sequencedKeySet() {
    return decoded().sequencedKeySet();
  }

  @Override
  public SequencedCollection<V> sequencedValues() {
    return decoded().sequencedValues();
  }

  @Override
  public SequencedSet<Map.Entry<String, V>> sequencedEntrySet() {
    return decoded().sequencedEntrySet();
  }

  @Override
  public SequencedMap<String, V> reversed() {
    return decoded().reversed();
  }

  private Object writeReplace() {
    return decoded();
  }
}
