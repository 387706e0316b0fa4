package io.tenure.host.rooms;

import io.tenure.wire.Address;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.SocketIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which sockets are open on an object, and which of them its hook has heard of. A change is a
 * difference between the two, so changes add up in whatever order their ids are told.
 */
final class SocketRoll {
  private final Map<Address, Set<String>> lanes = new HashMap<>();

  /** How many lanes report each id. That is one, unless an edge lies. */
  private final Map<String, Integer> open = new HashMap<>();

  private final Set<String> told = new HashSet<>();

  /** Differences that no change has taken yet, the oldest first. */
  private final SequencedSet<String> untold = new LinkedHashSet<>();

  boolean hasSockets() {
    return !open.isEmpty();
  }

  boolean hasNews() {
    return !untold.isEmpty();
  }

  /** Returns how many sockets the lane has now. */
  int reported(Address lane, PresenceReport report) {
    Set<String> here = lanes.computeIfAbsent(lane, _ -> new LinkedHashSet<>());
    List<String> gone = new ArrayList<>(report.getLeftList());
    if (report.getWhole()) {
      Set<String> staying = new HashSet<>(report.getJoinedList());
      here.stream().filter(id -> !staying.contains(id)).forEach(gone::add);
    }
    for (String id : gone) {
      if (here.remove(id)) {
        open.computeIfPresent(id, (_, reports) -> reports == 1 ? null : reports - 1);
        compare(id);
      }
    }
    for (String id : report.getJoinedList()) {
      if (SocketIds.isWellFormed(id) && here.add(id)) {
        open.merge(id, 1, Integer::sum);
        compare(id);
      }
    }
    if (here.isEmpty()) {
      lanes.remove(lane);
    }
    return here.size();
  }

  /**
   * Takes up to so many differences. One whose id is busy is passed over, and comes back when that
   * id's present change has {@linkplain #tookEffect taken effect}.
   */
  PresenceChange takeNews(int most, Predicate<String> isBusy) {
    List<String> joined = new ArrayList<>();
    List<String> left = new ArrayList<>();
    while (joined.size() + left.size() < most && hasNews()) {
      String id = untold.removeFirst();
      if (!isBusy.test(id)) {
        (open.containsKey(id) ? joined : left).add(id);
      }
    }
    return new PresenceChange(false, joined, left);
  }

  /** Whether all of it is still so. */
  boolean isTrue(PresenceChange change) {
    return change.joined().stream().allMatch(open::containsKey)
        && change.left().stream().noneMatch(open::containsKey);
  }

  /** Whether telling it would report a join twice, or the leave of a socket that is back. */
  boolean isOvertaken(PresenceChange change) {
    return change.joined().stream().anyMatch(told::contains)
        || change.left().stream().anyMatch(open::containsKey);
  }

  int countAfter(PresenceChange change) {
    long known = change.left().stream().filter(told::contains).count();
    return told.size() + change.joined().size() - (int) known;
  }

  void tookEffect(PresenceChange change) {
    change.left().forEach(told::remove);
    told.addAll(change.joined());
    change.ids().forEach(this::compare);
  }

  private void compare(String id) {
    if (open.containsKey(id) == told.contains(id)) {
      untold.remove(id);
    } else {
      untold.add(id);
    }
  }
}
