package io.tenure.host.outbox;

import io.tenure.wire.OutboxItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * Chooses which of an outbox's items are held in memory.
 *
 * <p>While the host has room, all are. Otherwise each receiver gets a small window, and the effects
 * together count as one receiver. Items beyond a window are passed over, so that they hold up no
 * other receiver's, and are read again once the window has room. A receiver's items are taken in
 * order.
 */
final class ItemWindows {
  /** The receivers share this many items, but each gets at least one. */
  private static final int SHARED_ITEMS = 64;

  private static final int MOST_RECEIVERS = 256;

  private final BooleanSupplier hostHasRoom;
  private final Map<String, Integer> held = new HashMap<>(0);

  /**
   * By receiver, the number of its first item that was passed over. All its later ones were too.
   */
  private final Map<String, Long> passedOver = new HashMap<>(0);

  ItemWindows(BooleanSupplier hostHasRoom) {
    this.hostHasRoom = hostHasRoom;
  }

  boolean mayReadNewItems() {
    return held.size() < MOST_RECEIVERS || hostHasRoom.getAsBoolean();
  }

  /** The number of the first item that was passed over, and has room now. */
  OptionalLong firstToReadAgain() {
    return passedOver.entrySet().stream()
        .filter(it -> hasRoomFor(it.getKey()))
        .mapToLong(Map.Entry::getValue)
        .min();
  }

  /** Returns the items to hold, of those that have been read for the first time. */
  List<OutboxItem> takeNew(List<OutboxItem> items) {
    List<OutboxItem> taken = new ArrayList<>();
    for (OutboxItem item : items) {
      if (!passedOver.containsKey(item.getReceiver()) && hasRoomFor(item.getReceiver())) {
        held.merge(item.getReceiver(), 1, Integer::sum);
        taken.add(item);
      } else {
        passedOver.putIfAbsent(item.getReceiver(), item.getId().getNumber());
      }
    }
    return taken;
  }

  /**
   * Returns the items to hold, of those that have been read again.
   *
   * @param items all that are stored with numbers from {@code first} to {@code last}
   * @param isEnd whether no later item has ever been read
   */
  List<OutboxItem> takeAgain(List<OutboxItem> items, long first, long last, boolean isEnd) {
    Map<String, Long> reached = new HashMap<>(passedOver);
    reached.values().removeIf(number -> number < first || number > last);
    passedOver.keySet().removeAll(reached.keySet());
    List<OutboxItem> taken =
        takeNew(
            items.stream()
                .filter(
                    it ->
                        it.getId().getNumber()
                            >= reached.getOrDefault(it.getReceiver(), Long.MAX_VALUE))
                .toList());
    if (!isEnd) {
      reached.keySet().forEach(receiver -> passedOver.putIfAbsent(receiver, last + 1));
    }
    return taken;
  }

  /** An item that was held has left the outbox. */
  void release(OutboxItem item) {
    held.computeIfPresent(item.getReceiver(), (_, count) -> count == 1 ? null : count - 1);
  }

  private boolean hasRoomFor(String receiver) {
    return !held.containsKey(receiver)
        || held.get(receiver) < SHARED_ITEMS / held.size()
        || hostHasRoom.getAsBoolean();
  }
}
