package io.tenure.edge.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.DefaultHeaders.NameValidator;
import io.netty.handler.codec.DefaultHeaders.ValueValidator;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A request's headers, in one array and in the order sent. Netty's rules check each that is added.
 *
 * <p>The parser and the routes ask for about thirty names, and a request has few of them. So each
 * name that is present sets one bit of a word, and asking for an absent one mostly reads only that.
 */
final class RequestHeaders extends HttpHeaders {
  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new RequestHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new RequestHeaders();
        }
      };

  private static final NameValidator<CharSequence> NAME_RULES =
      DefaultHttpHeadersFactory.headersFactory().getNameValidator();
  private static final ValueValidator<CharSequence> VALUE_RULES =
      DefaultHttpHeadersFactory.headersFactory().getValueValidator();

  private static final CharSequence[] NONE = {};
  private static final int USUAL_COUNT = 6;

  /** Each name is followed by its value, which is a string. */
  private CharSequence[] pairs = NONE;

  private int end;
  private long nameBits;

  /** Netty's hash ignores case, and an {@link AsciiString} remembers its own. */
  private static long bitOf(CharSequence name) {
    return 1L << ((AsciiString.hashCode(name) * 0x9e3779b9) >>> 26);
  }

  /** Where the next header of this name is, or -1. */
  private int find(CharSequence name, int from) {
    return (nameBits & bitOf(name)) == 0 ? -1 : search(name, from);
  }

  private int search(CharSequence name, int from) {
    for (int at = from; at < end; at += 2) {
      if (pairs[at].length() == name.length()
          && AsciiString.contentEqualsIgnoreCase(pairs[at], name)) {
        return at;
      }
    }
    return -1;
  }

  private String valueAt(int at) {
    return (String) pairs[at + 1];
  }

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    String text = value.toString();
    NAME_RULES.validateName(name);
    VALUE_RULES.validate(text);
    if (end == pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * Math.max(end, USUAL_COUNT));
    }
    pairs[end++] = name;
    pairs[end++] = text;
    nameBits |= bitOf(name);
    return this;
  }

  @Override
  public String get(CharSequence name) {
    int at = find(name, 0);
    return at < 0 ? null : valueAt(at);
  }

  @Override
  public boolean contains(CharSequence name) {
    return find(name, 0) >= 0;
  }

  @Override
  public List<String> getAll(CharSequence name) {
    int at = find(name, 0);
    if (at < 0) {
      return List.of();
    }
    List<String> values = new ArrayList<>(1);
    for (; at >= 0; at = search(name, at + 2)) {
      values.add(valueAt(at));
    }
    return values;
  }

  @Override
  public boolean containsValue(CharSequence name, CharSequence value, boolean ignoreCase) {
    return contains(name) && super.containsValue(name, value, ignoreCase);
  }

  @Override
  public boolean contains(CharSequence name, CharSequence value, boolean ignoreCase) {
    return contains(name) && super.contains(name, value, ignoreCase);
  }

  @Override
  public HttpHeaders remove(CharSequence name) {
    int kept = find(name, 0);
    if (kept >= 0) {
      for (int at = kept + 2; at < end; at += 2) {
        if (!AsciiString.contentEqualsIgnoreCase(pairs[at], name)) {
          pairs[kept++] = pairs[at];
          pairs[kept++] = pairs[at + 1];
        }
      }
      Arrays.fill(pairs, kept, end, null);
      end = kept;
    }
    return this;
  }

  @Override
  public HttpHeaders clear() {
    pairs = NONE;
    end = 0;
    nameBits = 0;
    return this;
  }

  @Override
  public int size() {
    return end / 2;
  }

  @Override
  public List<Map.Entry<String, String>> entries() {
    List<Map.Entry<String, String>> entries = new ArrayList<>(size());
    for (int at = 0; at < end; at += 2) {
      entries.add(Map.entry(pairs[at].toString(), valueAt(at)));
    }
    return entries;
  }

  // The rest of Netty's interface follows from the methods above.

  @Override
  public boolean isEmpty() {
    return end == 0;
  }

  @Override
  @SuppressWarnings("deprecation")
  public Iterator<Map.Entry<String, String>> iterator() {
    return entries().iterator();
  }

  @Override
  public Iterator<Map.Entry<CharSequence, CharSequence>> iteratorCharSequence() {
    return entries().stream().map(Map.Entry::<CharSequence, CharSequence>copyOf).iterator();
  }

  @Override
  public Set<String> names() {
    Set<String> names = new LinkedHashSet<>();
    entries().forEach(header -> names.add(header.getKey()));
    return names;
  }

  @Override
  public String get(String name) {
    return get((CharSequence) name);
  }

  @Override
  public List<String> getAll(String name) {
    return getAll((CharSequence) name);
  }

  @Override
  public boolean contains(String name) {
    return contains((CharSequence) name);
  }

  @Override
  public HttpHeaders remove(String name) {
    return remove((CharSequence) name);
  }

  @Override
  public HttpHeaders add(String name, Object value) {
    return add((CharSequence) name, value);
  }

  @Override
  public HttpHeaders add(String name, Iterable<?> values) {
    values.forEach(value -> add(name, value));
    return this;
  }

  @Override
  public HttpHeaders set(String name, Object value) {
    return remove(name).add(name, value);
  }

  @Override
  public HttpHeaders set(String name, Iterable<?> values) {
    return remove(name).add(name, values);
  }

  @Override
  public HttpHeaders addInt(CharSequence name, int value) {
    return add(name, value);
  }

  @Override
  public HttpHeaders addShort(CharSequence name, short value) {
    return add(name, value);
  }

  @Override
  public HttpHeaders setInt(CharSequence name, int value) {
    return remove(name).add(name, value);
  }

  @Override
  public HttpHeaders setShort(CharSequence name, short value) {
    return remove(name).add(name, value);
  }

  @Override
  public Integer getInt(CharSequence name) {
    try {
      return contains(name) ? Integer.valueOf(get(name)) : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  @Override
  public int getInt(CharSequence name, int otherwise) {
    Integer value = getInt(name);
    return value == null ? otherwise : value;
  }

  @Override
  public Short getShort(CharSequence name) {
    Integer value = getInt(name);
    return value == null || value != value.shortValue() ? null : Short.valueOf(value.shortValue());
  }

  @Override
  public short getShort(CharSequence name, short otherwise) {
    Short value = getShort(name);
    return value == null ? otherwise : value;
  }

  @Override
  @SuppressWarnings("JavaUtilDate") // Netty's parser returns one.
  public Long getTimeMillis(CharSequence name) {
    Date time = DateFormatter.parseHttpDate(get(name, ""));
    return time == null ? null : time.getTime();
  }

  @Override
  public long getTimeMillis(CharSequence name, long otherwise) {
    Long value = getTimeMillis(name);
    return value == null ? otherwise : value;
  }
}
