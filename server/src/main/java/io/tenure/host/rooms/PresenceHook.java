package io.tenure.host.rooms;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.tenure.loop.Pacer;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Every socket's id, for an object with a presence hook. The hook has at most one turn under way,
 * and what happens meanwhile goes into the next, so a storm of joins cannot crowd out calls.
 */
public final class PresenceHook {
  /** So that a hook which writes for each id stays well within a turn's limits. */
  private static final int MOST_PER_TURN = 1000;

  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Duration LONG_PAUSE = Duration.ofSeconds(1);

  private final RoomOwner activation;

  private final Pacer pacer;
  private final Map<Address, Set<String>> lanes = new HashMap<>();

  /** Not yet told. No id is in both. */
  private final SequencedSet<String> joined = new LinkedHashSet<>();

  private final SequencedSet<String> left = new LinkedHashSet<>();

  /** The change that is being told, as the hook's arguments, or null. */
  private ByteString change;

  private boolean isTellingFirst = true;

  /** The host had no room for the change, or would not run it, so it has to be told again. */
  private boolean isRefused;

  private boolean awaitsUpgrade;
  private boolean isQueued;
  private boolean isInLongPause;
  private int count;

  /** The first change is due at once: whatever the object has stored of its sockets is stale. */
  public PresenceHook(RoomOwner activation) {
    this.activation = activation;

    this.pacer = new Pacer(activation.tenancy().context().loop(), PAUSE, this::tell);
    this.change = nextChange(true);
  }

  boolean isEmpty() {
    return lanes.isEmpty() && left.isEmpty() && change == null;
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
      if (here.remove(id) && !joined.remove(id)) {
        left.add(id);
      }
    }
    for (String id : report.getJoinedList()) {
      if (SocketIds.isWellFormed(id) && here.add(id) && !left.remove(id)) {
        joined.add(id);
      }
    }
    if (here.isEmpty()) {
      lanes.remove(lane);
    }
    pacer.request();
    return here.size();
  }

  void tell() {
    if (change == null && !(joined.isEmpty() && left.isEmpty())) {
      change = nextChange(false);
    }
    if (change != null && !isQueued && !activation.isClosed()) {
      isQueued = true;
      Call call =
          Call.newBuilder()
              .setObject(activation.object())
              .setMethod(ObjectType.PRESENCE_HOOK)
              .setArguments(change)
              .build();
      activation.enqueueHook(call, this::ended);
    }
  }

  public boolean isTellingFirst() {
    return isTellingFirst;
  }

  /** Whether the first change has missed its place at the head of the object's queue. */
  public boolean isFirstOverdue() {
    return isTellingFirst && isRefused;
  }

  /** The change's turn says this at once, since its reply may wait while further turns run. */
  public void setRefused(boolean isRefused) {
    this.isRefused = isRefused;
  }

  /** Whether its last turn was given up at a call that has to wait for the cluster's upgrade. */
  public boolean awaitsUpgrade() {
    return awaitsUpgrade;
  }

  public void setAwaitsUpgrade(boolean awaitsUpgrade) {
    this.awaitsUpgrade = awaitsUpgrade;
  }

  private void ended(Reply.Builder reply) {
    isQueued = false;
    // A reply without an epoch comes from no turn: the change was turned away before that.
    isRefused |= reply.getEpoch() == 0 || reply.getStatus() == Status.OVERLOADED;
    if (!isRefused) {
      change = null;
      isTellingFirst = false;
    }
    if (reply.getStatus() == Status.POSTPONED || awaitsUpgrade) {
      tellAfterLongPause();
    } else {
      pacer.request();
    }
  }

  private void tellAfterLongPause() {
    if (!isInLongPause) {
      isInLongPause = true;
      Runnable again =
          () -> {
            isInLongPause = false;
            tell();
          };
      activation.tenancy().context().loop().after(LONG_PAUSE.toNanos(), again);
    }
  }

  private ByteString nextChange(boolean isFirst) {
    List<String> gone = take(left, MOST_PER_TURN);
    List<String> come = take(joined, MOST_PER_TURN - gone.size());
    count += come.size() - gone.size();
    return ByteString.copyFromUtf8(
        "{\"change\":{\"first\":%b,\"joined\":%s,\"left\":%s,\"count\":%s}}"
            .formatted(isFirst, asJson(come), asJson(gone), count));
  }

  private static List<String> take(SequencedSet<String> ids, int most) {
    List<String> taken = new ArrayList<>();
    while (taken.size() < most && !ids.isEmpty()) {
      taken.add(ids.removeFirst());
    }
    return taken;
  }

  /** Edges make the ids, of hexadecimal digits. */
  private static String asJson(List<String> ids) {
    return ids.stream().map(id -> '"' + id + '"').collect(joining(",", "[", "]"));
  }
}
