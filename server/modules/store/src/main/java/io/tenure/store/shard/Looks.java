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
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Answers an heir's looks. A look brings all that a host needs to start many objects: their leases,
 * their state if that is small, and the results under the keys of the calls that wait for them. It
 * takes no log entry, so even a deposed leader may answer it.
 *
 * <p>All of a shard's commits wait behind its loop, so the leases are read, decoded and made into
 * grants on another thread. The loop then only decides which of those hold, as of one commit.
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

  /** So few objects cost the loop less than handing them to another thread would. */
  private static final int MOST_ON_LOOP = 8;

  private static final Load EAGER_STATE =
      Load.newBuilder()
          .setTo(StateKeys.LAZY)
          .setLimit(32)
          .setMostBytes(MOST_BYTES_PER_PART)
          .build();

  /** The grant's state was read after the lease, so it holds unless the lease has changed since. */
  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  private record Fetched(byte[] stored, Lease lease, ClaimResult grant) {}

  static boolean isSound(Look look) {
    int size = look.getObjectsCount();
    for (Look.Wanted wanted : look.getObjectsList()) {
      size += wanted.getKeysCount();
      boolean fits = Lengths.fits(wanted.getObject());
      for (int i = 0; i < wanted.getKeysCount(); i++) {
        fits &= Lengths.fits(wanted.getKeys(i));
      }
      if (!fits) {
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
    TenancyRecord heir = ledger.tenancies.find(look.getTenancy());
    if (heir == null) {
      then.accept(List.of());
      return;
    }
    long index = parts.table().appliedIndex();
    List<Runnable> keyReads = new ArrayList<>(0);
    List<byte[]> known = new ArrayList<>(look.getObjectsCount());
    boolean isQuick = look.getObjectsCount() <= MOST_ON_LOOP;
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
      known.add(stored);
      isQuick =
          isQuick && stored != null && !Records.parse(Lease.parser(), stored).getHasEagerRows();
    }
    Supplier<List<Fetched>> fetchAll =
        () -> {
          keyReads.forEach(Runnable::run);
          return IntStream.range(0, known.size())
              .mapToObj(i -> fetch(look.getObjects(i), known.get(i), heir))
              .toList();
        };
    if (isQuick && keyReads.isEmpty()) {
      then.accept(inherited(look, fetchAll.get(), index));
      return;
    }
    scans.read(
        asker,
        // This is enough to know a repeat by, and cheaper to hash.
        question.toBuilder().setLook(Look.newBuilder().setTenancy(look.getTenancy())).build(),
        fetchAll,
        all -> parts.loop().execute(() -> then.accept(inherited(look, all, index))));
  }

  /** Any thread may call this. The lease is read from the disk if {@code known} is null. */
  private Fetched fetch(Look.Wanted wanted, byte[] known, TenancyRecord heir) {
    String object = wanted.getObject();
    byte[] stored = known != null ? known : ledger.leases.readStoredPastTheCache(object);
    Lease lease = Records.parse(Lease.parser(), stored);
    Page state =
        lease.getHasEagerRows()
            ? ledger.contents.load(object, lease, EAGER_STATE)
            : StateRows.inLease(lease);
    ClaimResult.Builder grant = Ledger.grantTo(heir, object, lease).setState(state);
    if (!mustAskForEachKey(lease)
        && wanted.getKeysList().stream().allMatch(it -> isNew(it, lease))) {
      wanted.getKeysList().forEach(_ -> grant.addKeys(FoundKey.getDefaultInstance()));
    }
    ClaimResult built = grant.build();
    var _ = built.getSerializedSize(); // It is remembered, which spares the loop the sum.
    return new Fetched(stored, lease, built);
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
      ClaimResult grant = fetched.get(i).grant();
      if (ledger.shares.isGone(object)) {
        inherited.add(ledger.describe(object).build());
      } else if (Arrays.equals(stored, ledger.leases.keepStored(object, stored, index))
          && !reservations.holdsBack(object, heir)
          && unused.admitsLook(object, lease)
          && ledger.isInheritedBy(heir, object, lease)) {
        inherited.add(
            grant.getKeysCount() == wanted.getKeysCount()
                ? grant
                : grant.toBuilder()
                    .addAllKeys(findKeys(object, wanted.getKeysList(), lease))
                    .build());
      }
    }
    return inherited;
  }

  /** Empty if the host has to ask for each key by itself, here and in the earlier homes. */
  List<FoundKey> findKeys(String object, List<String> keys, Lease lease) {
    if (mustAskForEachKey(lease)) {
      return List.of();
    }
    List<FoundKey> found = new ArrayList<>(keys.size());
    for (String key : keys) {
      found.add(isNew(key, lease) ? FoundKey.getDefaultInstance() : ledger.keys.find(object, key));
      if (found.getLast().getSerializedSize() > MOST_BYTES_PER_PART) {
        return List.of();
      }
    }
    return found;
  }

  private static boolean mustAskForEachKey(Lease lease) {
    return lease.getEarlierHomesCount() > 0 || lease.getLargestResultBytes() > 0;
  }

  private static boolean isNew(String key, Lease lease) {
    long millis = Keys.timeOf(key);
    return millis == Keys.NO_TIME ? !lease.getHasOpaqueKeys() : millis > lease.getNewestKeyMillis();
  }
}
