package io.tenure.store.shard.alarms;

import com.google.protobuf.ByteString;
import io.tenure.group.Scans;
import io.tenure.store.shard.state.AlarmIndex;
import io.tenure.wire.ListNames;
import io.tenure.wire.Names;
import io.tenure.wire.OutboxWakes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * Lists the first object of each type that has an outbox, or an alarm that is due as soon. It reads
 * the {@link AlarmIndex} only as far as outboxes lie, once for all types, and reads no lease.
 */
public final class WakingTypes implements Scans.Sliced<Names> {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final AlarmIndex index;
  private final ListNames request;
  private final Predicate<String> isHidden;
  private final long throughMillis;
  private final Map<String, ByteString> firstByType = new HashMap<>();
  private byte[] position = AlarmIndex.position(0, "");

  /** To be made on the shard's loop. */
  public WakingTypes(AlarmIndex index, ListNames request, long nowMillis) {
    this.index = index;
    this.request = request;
    this.isHidden = index.hiddenFromSearch();
    this.throughMillis =
        Math.max(nowMillis + OutboxWakes.MOST_BELIEVED_MILLIS, index.latestSeenOutboxMillis());
  }

  @Override
  public Optional<Names> readSlice() {
    position = index.searchSlice(position, AlarmIndex.AFTER_ALL, isHidden, this::visit);
    if (position != null && AlarmIndex.millisOf(position) <= throughMillis) {
      return Optional.empty();
    }
    Names.Builder page = Names.newBuilder();
    firstByType.values().stream()
        .sorted(ORDER)
        .limit(Integer.toUnsignedLong(request.getLimit()))
        .forEach(page::addObjectsBytes);
    return Optional.of(page.build());
  }

  private boolean visit(String object, long millis) {
    if (millis > throughMillis) {
      return false;
    }
    ByteString name = ByteString.copyFromUtf8(object);
    if (ORDER.compare(name, request.getAfterBytes()) > 0) {
      firstByType.merge(object.split("/", 2)[0], name, BinaryOperator.minBy(ORDER));
    }
    return true;
  }
}
