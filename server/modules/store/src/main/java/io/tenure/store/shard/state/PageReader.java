package io.tenure.store.shard.state;

import com.google.protobuf.ByteString;
import io.tenure.wire.Entry;
import io.tenure.wire.Lease;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.StateKeys;
import java.util.Comparator;
import java.util.function.Predicate;

/**
 * Answers a {@link Load} of any kind: a range, scattered keys, or a count. Each answer takes a
 * bounded amount of work and says what it covers, so the host asks again for the rest. Any thread
 * may use it.
 */
public record PageReader(Contents contents, StateRows state) {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int MOST_FURTHER_KEYS = 1 << 10;
  private static final int MOST_COUNTED_ROWS = 100_000;
  private static final int MOST_COUNTED_BYTES = 16 << 20;
  private static final ByteString ZERO = ByteString.copyFrom(new byte[1]);

  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  public Page read(String object, Lease lease, Load load) {
    if (load.getOnlyCounts()) {
      return count(object, lease, load);
    }
    Page page = contents.load(object, lease, load);
    return load.getFurtherKeysCount() == 0 ? page : withFurtherKeys(page, object, lease, load);
  }

  /**
   * The page of an absent key reaches up to the next entry. So keys that lie in one gap take one
   * scan between them, and one range in the host's cache.
   */
  private Page withFurtherKeys(Page first, String object, Lease lease, Load load) {
    Page.Builder page = first.toBuilder();
    long roomBytes =
        load.getMostBytes() > 0 ? Math.min(load.getMostBytes(), PAGE_BYTES) : PAGE_BYTES;
    roomBytes -= first.getSerializedSize();
    long[] unwantedBytes = {0};
    Page last = first;
    for (ByteString key : load.getFurtherKeysList().stream().sorted(ORDER).toList()) {
      if (covers(first, key) || covers(last, key)) {
        continue;
      }
      ByteString successor = key.concat(ZERO);
      Page.Builder one = Page.newBuilder().setFrom(key);
      one.setTo(unwantedBytes[0] < PAGE_BYTES ? StateKeys.END : successor);
      Predicate<Entry> take =
          entry -> {
            if (entry.getKey().equals(key)) {
              one.addEntries(entry).setTo(successor);
            } else {
              one.setTo(entry.getKey());
              unwantedBytes[0] += entry.getValue().size();
            }
            return false;
          };
      byte[] cut = state.scanSlice(object, lease, key, one.getTo(), false, take);
      last = (cut == null ? one : one.setTo(ByteString.copyFrom(cut))).build();
      roomBytes -= last.getSerializedSize();
      if (roomBytes < 0 || page.getFurtherCount() == MOST_FURTHER_KEYS) {
        break;
      }
      page.addFurther(last);
      if (cut != null) {
        break;
      }
    }
    return page.build();
  }

  private static boolean covers(Page page, ByteString key) {
    return ORDER.compare(page.getFrom(), key) <= 0 && ORDER.compare(key, page.getTo()) < 0;
  }

  private Page count(String object, Lease lease, Load load) {
    Page.Builder page = Page.newBuilder().setFrom(load.getFrom()).setTo(load.getTo()).setCount(0);
    long[] bytes = {0};
    Predicate<Entry> counter =
        entry -> {
          if (page.getCount() == MOST_COUNTED_ROWS || bytes[0] >= MOST_COUNTED_BYTES) {
            page.setTo(entry.getKey());
            return false;
          }
          bytes[0] += entry.getKey().size() + entry.getValue().size();
          page.setCount(page.getCount() + 1);
          return true;
        };
    byte[] cut = state.scanSlice(object, lease, load.getFrom(), load.getTo(), false, counter);
    return (cut == null ? page : page.setTo(ByteString.copyFrom(cut))).build();
  }
}
