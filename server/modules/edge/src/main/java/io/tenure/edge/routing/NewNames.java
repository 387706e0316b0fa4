package io.tenure.edge.routing;

import io.tenure.flow.MethodBuckets;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the names that one lane is putting to use at a time. A further one is refused before it
 * has a home, so it costs the directory and its shard no log entry, and its retry is still seen as
 * new.
 *
 * <p>Each method is assured of a few places beyond the bound, so that an import shuts out no other
 * method's new names.
 */
final class NewNames {
  private static final int MOST_NAMES = 4096;
  private static final int ASSURED_PER_METHOD = 64;

  /** A name counts for the method of its first call. */
  private static final class Place {
    final int methodBucket;
    int calls;

    Place(int methodBucket) {
      this.methodBucket = methodBucket;
    }
  }

  private final Map<String, Place> places = new HashMap<>();
  private final int[] placesByMethod = new int[MethodBuckets.COUNT];

  /** If this returns true, the call is owed one {@link #end}. */
  boolean tryBegin(String object, String method) {
    Place place = places.get(object);
    if (place == null) {
      int bucket = MethodBuckets.of(object, method);
      if (places.size() >= MOST_NAMES && placesByMethod[bucket] >= ASSURED_PER_METHOD) {
        return false;
      }
      place = new Place(bucket);
      places.put(object, place);
      placesByMethod[bucket]++;
    }
    place.calls++;
    return true;
  }

  void end(String object) {
    Place place = places.get(object);
    if (--place.calls == 0) {
      places.remove(object);
      placesByMethod[place.methodBucket]--;
    }
  }
}
