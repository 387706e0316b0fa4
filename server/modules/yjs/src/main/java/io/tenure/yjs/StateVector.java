package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** For each client, the clock from which somebody still needs that client's structs. */
final class StateVector {
  private final Map<Long, Long> clocks = new HashMap<>();

  /** Keeps only the clients that matter, since a caller may name any number of others. */
  static StateVector decode(ByteString bytes, LongPredicate matters) {
    var vector = new StateVector();
    var in = new Decoder(bytes);
    for (long count = in.number(); count > 0; count--) {
      long client = in.number();
      long clock = in.number();
      if (matters.test(client)) {
        vector.clocks.put(client, clock);
      }
    }
    return vector;
  }

  ByteString encode() {
    Encoder out = new Encoder().number(clocks.size());
    clocks.forEach((client, clock) -> out.number(client).number(clock));
    return out.finish();
  }

  Set<Long> clients() {
    return clocks.keySet();
  }

  long clockOf(long client) {
    return clocks.getOrDefault(client, 0L);
  }

  /** Rises to what Yjs must have before it applies the update's structs and its deletions. */
  StateVector addNeedsOf(ByteString update) {
    UpdateReader.read(
        update, this::addNeedsOf, it -> clocks.merge(it.client(), it.end(), Math::max));
    return this;
  }

  StateVector addNeedsOfStructsIn(ByteString update) {
    var _ = UpdateReader.readStructs(update, this::addNeedsOf);
    return this;
  }

  private void addNeedsOf(Struct struct) {
    clocks.merge(struct.id().client(), struct.start(), Math::max);
    include(struct.left());
    include(struct.right());
    include(struct.parentId());
  }

  private void include(Struct.Id id) {
    if (id != null) {
      clocks.merge(id.client(), id.clock() + 1, Math::max);
    }
  }

  /** Rises over those of the update's structs that follow on without a gap. */
  void advanceOver(ByteString update) {
    var _ =
        UpdateReader.readStructs(
            update,
            struct -> {
              if (struct.start() <= clockOf(struct.id().client())) {
                clocks.merge(struct.id().client(), struct.end(), Math::max);
              }
            });
  }

  boolean covers(StateVector other) {
    return other.clocks.entrySet().stream().allMatch(it -> clockOf(it.getKey()) >= it.getValue());
  }

  void advance(long client, long clock) {
    clocks.put(client, clock);
  }
}
