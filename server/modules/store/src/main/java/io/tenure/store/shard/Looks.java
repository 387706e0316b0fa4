package io.tenure.store.shard;

import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.group.Scans;
import io.tenure.store.shard.leases.Reservations;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.moves.HomeProofs;
import io.tenure.store.shard.state.StateRows;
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
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Answers an heir's looks. A look brings all that a host needs to start many objects: their leases,
 * their state if that is small, and the results under the keys of the calls that wait for them. It
 * takes no log entry, so even a deposed leader may answer it.
 *
 * <p>What memory lacks is read on another thread. The answer is then made on the loop, from one
 * commit.
 */
record Looks(
    Machine.Parts parts,
    Ledger ledger,
    UnusedNames unused,
    HomeProofs homes,
    Reservations reservations,
    Scans scans) {
  /** A host sets no memory aside for a look, so it brings little for each object. */
  private static final int MOST_BYTES_PER_PART = 2 << 10;

  private static final Load EAGER_STATE =
      Load.newBuilder()
          .setTo(StateKeys.LAZY)
          .setLimit(32)
          .setMostBytes(MOST_BYTES_PER_PART)
          .build();

  /** The state was read after the lease, so it goes with it unless the lease has changed since. */
  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  private record Fetched(byte[] stored, Lease lease, Page state) {}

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
    boolean waits =
        look.getIsForNewNames()
            && homes.tryToAwait(
                look.getObjectsList().stream().map(Look.Wanted::getObject).toList(),
                () -> read(asker, question, then));
    if (!waits) {
      read(asker, question, then);
    }
  }

  private void read(Address asker, Question question, Consumer<List<ClaimResult>> then) {
    Look look = question.getLook();
    long index = parts.table().appliedIndex();
    List<Runnable> keyReads = new ArrayList<>(0);
    List<Fetched> fetched = new ArrayList<>(look.getObjectsCount());
    boolean needsDisk = false;
    for (Look.Wanted wanted : look.getObjectsList()) {
      for (String key : wanted.getKeysList()) {
        if (Keys.timeOf(key) == Keys.NO_TIME) {
          ledger.keys.readsBeforeFinding(wanted.getObject(), key).ifPresent(keyReads::add);
        }
      }
      // The files' filters mostly show that a new name has no lease. An old one is seldom in
      // memory.
      byte[] stored =
          look.getIsForNewNames()
              ? ledger.leases.keepStoredIfInMemory(wanted.getObject())
              : ledger.leases.storedIfCached(wanted.getObject());
      fetched.add(stored == null ? null : withStateInLease(stored));
      needsDisk |= stored == null || fetched.getLast().lease().getHasEagerRows();
    }
    if (!needsDisk && keyReads.isEmpty()) {
      then.accept(inherited(look, fetched, index));
      return;
    }
    scans.read(
        asker,
        // This is enough to know a repeat by, and cheaper to hash.
        question.toBuilder().setLook(Look.newBuilder().setTenancy(look.getTenancy())).build(),
        () -> {
          keyReads.forEach(Runnable::run);
          return IntStream.range(0, fetched.size())
              .mapToObj(i -> complete(look.getObjects(i).getObject(), fetched.get(i)))
              .toList();
        },
        whole -> parts.loop().execute(() -> then.accept(inherited(look, whole, index))));
  }

  private static Fetched withStateInLease(byte[] stored) {
    Lease lease = Records.parse(Lease.parser(), stored);
    return new Fetched(stored, lease, StateRows.inLease(lease));
  }

  /** Reads from the disk what memory lacked. That is everything if {@code known} is null. */
  private Fetched complete(String object, Fetched known) {
    Fetched start =
        known != null ? known : withStateInLease(ledger.leases.readStoredPastTheCache(object));
    Lease lease = start.lease();
    return lease.getHasEagerRows()
        ? new Fetched(start.stored(), lease, ledger.contents.load(object, lease, EAGER_STATE))
        : start;
  }

  /** All that was fetched is as of the index, or newer. */
  private List<ClaimResult> inherited(Look look, List<Fetched> fetched, long index) {
    TenancyRecord heir = ledger.tenancies.find(look.getTenancy());
    List<ClaimResult> inherited = new ArrayList<>(fetched.size());
    for (int i = 0; heir != null && i < fetched.size(); i++) {
      Look.Wanted wanted = look.getObjects(i);
      String object = wanted.getObject();
      byte[] stored = fetched.get(i).stored();
      Lease lease = fetched.get(i).lease();
      Page state = fetched.get(i).state();
      if (ledger.shares.isGone(object)) {
        inherited.add(ledger.describe(object).build());
      } else if (Arrays.equals(stored, ledger.leases.keepStored(object, stored, index))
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
