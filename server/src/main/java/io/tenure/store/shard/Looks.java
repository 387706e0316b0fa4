package io.tenure.store.shard;

import io.tenure.group.Scans;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.FoundKey;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.Lengths;
import io.tenure.wire.Load;
import io.tenure.wire.Look;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import io.tenure.wire.Shares;
import io.tenure.wire.StateKeys;
import io.tenure.wire.TenancyRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers an {@linkplain Heirs heir's} looks. A look brings all that a host needs to start many
 * objects: their leases, their state if that is small, and the results under the keys of the calls
 * that wait for them. It takes no log entry, so even a deposed leader may answer it.
 *
 * <p>The disk is read on another thread. The answer is then made on the loop, from one commit.
 */
record Looks(Ledger ledger, UnusedNames unused, Reservations reservations, Scans scans, Loop loop) {
  /** A host sets no memory aside for a look, so it brings little for each object. */
  private static final int MOST_BYTES_PER_PART = 2 << 10;

  private static final Load EAGER_STATE =
      Load.newBuilder()
          .setTo(StateKeys.LAZY)
          .setLimit(32)
          .setMostBytes(MOST_BYTES_PER_PART)
          .build();

  /** The state was read after the lease, so it goes with it unless the lease has changed since. */
  private record Fetched(Lease lease, Page state) {}

  static boolean isSound(Look look) {
    int size = look.getObjectsCount();
    for (Look.Wanted wanted : look.getObjectsList()) {
      size += wanted.getKeysCount();
      if (!Lengths.fits(wanted.getObject())
          || !wanted.getKeysList().stream().allMatch(Lengths::fits)) {
        return false;
      }
    }
    return size <= Shares.MOST_NAMES_PER_LOOK;
  }

  /**
   * Passes on the leases that the asker inherits, and the forwards of shares that have left, on the
   * loop. It may also never do so.
   */
  void answer(Address asker, Question question, Consumer<List<ClaimResult>> then) {
    Look look = question.getLook();
    List<Runnable> keyReads = new ArrayList<>(0);
    for (Look.Wanted wanted : look.getObjectsList()) {
      for (String key : wanted.getKeysList()) {
        if (Keys.timeOf(key) == Keys.NO_TIME) {
          ledger.keys.readsBeforeFinding(wanted.getObject(), key).ifPresent(keyReads::add);
        }
      }
    }
    scans.read(
        asker,
        // This is enough to know a repeat by, and cheaper to hash.
        question.toBuilder().setLook(Look.newBuilder().setTenancy(look.getTenancy())).build(),
        () -> {
          keyReads.forEach(Runnable::run);
          return look.getObjectsList().stream().map(it -> fetch(it.getObject())).toList();
        },
        fetched -> loop.execute(() -> then.accept(inherited(look, fetched))));
  }

  private Fetched fetch(String object) {
    Lease lease = ledger.leases.readPastTheCache(object);
    return new Fetched(
        lease,
        lease.getHasEagerRows()
            ? ledger.contents.load(object, lease, EAGER_STATE)
            : StateRows.inLease(lease));
  }

  private List<ClaimResult> inherited(Look look, List<Fetched> fetched) {
    TenancyRecord heir = ledger.tenancies.find(look.getTenancy());
    List<ClaimResult> inherited = new ArrayList<>(fetched.size());
    for (int i = 0; heir != null && i < fetched.size(); i++) {
      Look.Wanted wanted = look.getObjects(i);
      String object = wanted.getObject();
      Lease lease = ledger.leases.keepCommitted(object);
      Page state = fetched.get(i).state();
      if (ledger.shares.isGone(object)) {
        inherited.add(ledger.describe(object).build());
      } else if (lease.equals(fetched.get(i).lease())
          && !reservations.holdsBack(object, heir)
          && unused.admitsLook(object, lease)) {
        ledger
            .inheritance(object, lease, heir)
            .map(
                it ->
                    it.setState(state)
                        .addAllKeys(findKeys(object, wanted.getKeysList(), lease))
                        .build())
            .ifPresent(inherited::add);
      }
    }
    return inherited;
  }

  /** Empty if the host has to ask for each key by itself, here and in the earlier homes. */
  List<FoundKey> findKeys(String object, List<String> keys, Lease lease) {
    if (lease.getEarlierHomesCount() > 0 || lease.getLargestResultBytes() > 0) {
      return List.of();
    }
    List<FoundKey> found = new ArrayList<>(keys.size());
    for (String key : keys) {
      long millis = Keys.timeOf(key);
      boolean isNew =
          millis == Keys.NO_TIME ? !lease.getHasOpaqueKeys() : millis > lease.getNewestKeyMillis();
      found.add(isNew ? FoundKey.getDefaultInstance() : ledger.keys.find(object, key));
      if (found.getLast().getSerializedSize() > MOST_BYTES_PER_PART) {
        return List.of();
      }
    }
    return found;
  }
}
