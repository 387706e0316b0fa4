package io.tenure.backup.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.backup.BackupException;
import io.tenure.backup.BackupReader;
import io.tenure.backup.Chunks;
import io.tenure.backup.Scratch;
import io.tenure.backup.Selection;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.purges.ArchivePlanner;
import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.loop.ThreadLoop;
import io.tenure.store.shard.Shard;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.wire.Address;
import io.tenure.wire.Archives;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Claim;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Command;
import io.tenure.wire.Commit;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Lease;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations;
import io.tenure.wire.Purge;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import io.tenure.wire.ShardEntry;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A shard on three stores with their real archivers, a log that commits at once, and the
 * coordinator's part in the archive. Each object holds one text, which is written in angle
 * brackets.
 */
final class ArchivedShard implements AutoCloseable {
  private static final int SHARD = 2;
  private static final String CLUSTER = "00000000-0000-0000-0000-000000000001";
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Pattern TEXT = Pattern.compile("<[a-z0-9 ]{5,}>");
  private static final ByteString CELL = ByteString.copyFrom(new byte[] {1, 'v'});

  final class Store implements ArchiveSettings {
    final FaultyStorage storage = new FaultyStorage(folder);
    final Archivers archivers = new Archivers(this, () -> layout);
    volatile boolean hasPlace = true;
    private final Place place = new Place(() -> storage);
    private final MemoryTable table = new MemoryTable();
    private final String id;
    private Shard shard;

    private Store(String id) {
      this.id = id;
    }

    @Override
    public Optional<Place> placeOf(String jurisdiction) {
      return Optional.of(place).filter(_ -> hasPlace);
    }

    @Override
    public boolean declines(String jurisdiction) {
      return false;
    }

    @Override
    public Duration keep() {
      return Duration.ofDays(1);
    }

    @Override
    public long mostWaitingBytes() {
      return mostWaitingBytes;
    }
  }

  final Archive archive;
  final List<Store> stores;
  private final FolderStorage folder;
  private final long mostWaitingBytes;
  private final ThreadLoop loop = new ThreadLoop("archived-shard");
  private final Map<String, Long> erasures = new HashMap<>();
  private volatile Layout layout;
  private volatile Store leader;
  private volatile CompletableFuture<BatchResult> result = new CompletableFuture<>();
  private long term;
  private long batches;
  private boolean hasTenancy;

  ArchivedShard(Path place, long mostWaitingBytes) throws Exception {
    this.mostWaitingBytes = mostWaitingBytes;
    this.folder = new FolderStorage(place);
    this.archive = Archive.of(folder, CLUSTER);
    this.stores = Stream.of("a", "b", "c").map(Store::new).toList();
    ClusterMap.Builder map = ClusterMap.newBuilder().setCluster(CLUSTER).setFormat(Formats.NEWEST);
    map.setVersion(1).setIdSecret(ByteString.copyFrom(new byte[16]));
    map.addGroupsBuilder().setId(SHARD).setKind(Group.Kind.SHARD).setHome("a").setFounded(true);
    stores.forEach(it -> map.addNodesBuilder().setId(it.id).setRegion(it.id).addRoles(Role.STORE));
    layout = new Layout(map.build());
    onLoop(
        () -> {
          stores.forEach(this::start);
          loop.every(Duration.ofMillis(100), this::coordinate);
        });
    awaitThat(() -> Archives.exists(layout.map()));
  }

  private void start(Store store) {
    var parts =
        new Machine.Parts(
            SHARD, store.id, store.table, entry -> commit(store, entry), loop, (_, it) -> hear(it));
    var groups =
        new GroupLocator() {
          @Override
          public boolean hasNoOtherGroups() {
            return true;
          }

          @Override
          public List<String> membersOf(int group) {
            return List.of();
          }

          @Override
          public boolean isShard(int group) {
            return false;
          }

          @Override
          public int partitionOf(String object) {
            return 0;
          }

          @Override
          public ClusterMap map() {
            return layout.map();
          }
        };
    store.shard =
        new Shard(parts, Duration.ofHours(1), () -> 1 << 20, (_, _) -> Optional.empty(), groups)
            .archivingTo(store.archivers);
  }

  private void commit(Store proposer, ByteString proposed) {
    ShardEntry.Builder added = ShardEntry.newBuilder().setFormat(Formats.NEWEST);
    if (!hasTenancy) {
      // No host may ask for so long a tenancy, so it is put straight into the log.
      var terms = OpenTenancy.newBuilder().setLengthMillis(3_600_000);
      added.addCommands(Command.newBuilder().setHost("host").setOpen(terms));
      hasTenancy = true;
    }
    ByteString entry =
        ByteString.copyFrom(added.build().toByteString().concat(proposed).toByteArray());
    long proposersTerm = term;
    loop.execute(
        () -> {
          if (proposer.equals(leader) && proposersTerm == term) {
            stores.forEach(it -> it.shard.apply(it.table.appliedIndex() + 1, entry));
          }
        });
  }

  private void hear(Message message) {
    if (message instanceof BatchResult heard && heard.getNumber() > 0) {
      result.complete(heard);
    }
  }

  /** A purge leaves the map as it does in a cluster. */
  private void coordinate() {
    ClusterMap.Builder map = layout.map().toBuilder();
    var census = new Census(0);
    for (int i = 0; i < stores.size(); i++) {
      NodeInfo node = map.getNodes(i);
      census.note(
          Report.newBuilder().setNode(node).setVitals(stores.get(i).archivers.vitals()).build());
    }
    new ArchivePlanner(map, census).advance();
    while (map.getPurgesCount() > 0
        && hasMadeAPassFor(map.getPurges(0).getRound())
        && Archives.hasPurged(map, map.getPurges(0).getRound())) {
      map.removePurges(0);
    }
    publish(map);
  }

  private void publish(ClusterMap.Builder map) {
    if (!map.build().equals(layout.map())) {
      layout = new Layout(map.setVersion(map.getVersion() + 1).build());
    }
  }

  boolean hasMadeAPassFor(long round) {
    return leader.shard.purgeReport().getArchivedRound() >= round;
  }

  boolean hasPurges() {
    return layout.map().getPurgesCount() > 0;
  }

  void elect(Store next) throws Exception {
    onLoop(
        () -> {
          leader = next;
          term++;
          stores.forEach(it -> it.shard.leaderChanged(next.id, term));
        });
    awaitThat(() -> loopGives(() -> next.table.appliedIndex() > 0));
  }

  /** Its time is a moment that has this write, and no later one. */
  BatchResult write(String object, String text) throws Exception {
    return commit(object, it -> it.put(CELL, ByteString.copyFromUtf8(text)));
  }

  /** As an entry of a map, under that text. */
  void putEntry(String object, String key, int bytes) throws Exception {
    ByteString row = StateKeys.LAZY.concat(ByteString.copyFromUtf8(key));
    commit(object, it -> it.put(row, ByteString.copyFrom(new byte[bytes])));
  }

  /** Deletes the object, and returns the count that its purge needs. */
  long erase(String object) throws Exception {
    long count = erasures.merge(object, 1L, Long::sum);
    commit(object, it -> it.rare().setDeletesObject(true).setErasures(count));
    return count;
  }

  /** Returns its round. */
  long orderPurge(String object, long count) throws Exception {
    awaitThat(() -> leader.shard.purgeReport().getRound() == layout.map().getPurgeRound());
    return loopGives(
        () -> {
          long round = layout.map().getPurgeRound() + 1;
          var purge = Purge.newBuilder().setRound(round).addObjects(object).addErasures(count);
          publish(layout.map().toBuilder().setPurgeRound(round).addPurges(purge));
          return round;
        });
  }

  private BatchResult commit(String object, Consumer<Commit.Builder> contents) throws Exception {
    var claim = Operation.newBuilder().setObject(object).setClaim(Claim.getDefaultInstance());
    Lease lease = send(new Operations.Builder(0).add(claim.build())).getClaims(0).getLease();
    Commit.Builder commit =
        Commit.newBuilder().setEpoch(lease.getEpoch()).setSequence(lease.getSequence() + 1);
    contents.accept(commit);
    return send(new Operations.Builder(0).add(object, commit.build()));
  }

  BatchResult renew() throws Exception {
    return send(new Operations.Builder(0));
  }

  private BatchResult send(Operations.Builder operations) throws Exception {
    Batch batch =
        Batch.newBuilder()
            .setTenancy(1)
            .setNumber(++batches)
            .setOperations(operations.build())
            .build();
    result = new CompletableFuture<>();
    loop.execute(() -> leader.shard.receive(Address.host("host"), batch));
    return result.get(PATIENCE.toSeconds(), SECONDS);
  }

  void awaitDelivery() throws Exception {
    long time = renew().getTime();
    await().atMost(PATIENCE).ignoreExceptions().until(() -> archive.end() >= time);
  }

  /** What a restore of that moment would have. */
  Set<String> textsAt(long time) throws Exception {
    Set<String> texts = new ConcurrentSkipListSet<>();
    try (var scratch = new Scratch()) {
      BackupReader rows = new Moment(archive, time).extract(Selection.EVERYTHING, scratch);
      rows.forEachPage(rows.manifest().sources(), (_, page) -> texts.addAll(textsIn(page)));
    }
    return texts;
  }

  /** Whatever is in any file, whether or not a restore would read it. */
  Set<String> textsInFiles() throws Exception {
    Set<String> texts = new ConcurrentSkipListSet<>();
    ShardFiles files = files();
    List<Segment> segments = new ArrayList<>();
    files.visitSegmentsAfter(0, segments::add);
    for (Segment segment : segments) {
      files.read(segment, Selection.EVERYTHING).changes().forEach(it -> texts.addAll(textsIn(it)));
    }
    for (var file : files.storage.listAll("")) {
      if (!file.name().startsWith(Segment.FOLDER)) {
        byte[] bytes = files.storage.read(file.name()).orElseThrow();
        boolean isCompressed = file.name().startsWith(Base.ROWS) && !file.name().contains("header");
        texts.addAll(textsIn(isCompressed ? Chunks.expand(bytes) : bytes));
      }
    }
    return texts;
  }

  void setFormat(int format) throws Exception {
    onLoop(() -> layout = new Layout(layout.map().toBuilder().setFormat(format).build()));
  }

  /** It is 0 if that file has just been replaced. */
  int formatOfNewestLogFile() {
    try {
      List<Segment> segments = new ArrayList<>();
      files().visitSegmentsAfter(0, segments::add);
      return files().read(segments.getLast(), Selection.NOTHING).format();
    } catch (BackupException | IOException _) {
      return 0;
    }
  }

  ShardFiles files() {
    return archive.shard(SHARD);
  }

  private static List<String> textsIn(Message message) {
    return textsIn(message.toByteArray());
  }

  private static List<String> textsIn(byte[] bytes) {
    return TEXT.matcher(new String(bytes, ISO_8859_1)).results().map(MatchResult::group).toList();
  }

  static void awaitThat(Callable<Boolean> condition) {
    await().atMost(PATIENCE).until(condition);
  }

  private void onLoop(Runnable task) throws Exception {
    CompletableFuture.runAsync(task, loop).get();
  }

  private <T> T loopGives(Supplier<T> task) throws Exception {
    return CompletableFuture.supplyAsync(task, loop).get();
  }

  /** No thread writes to the folder afterwards. */
  @Override
  public void close() {
    stores.forEach(it -> it.storage.fault = (_, _, _) -> {});
    CompletableFuture.runAsync(
            () -> stores.forEach(it -> it.shard.leaderChanged("", term + 1)), loop)
        .join();
    awaitThat(() -> stores.stream().allMatch(it -> it.archivers.haveStopped()));
    loop.close();
  }
}
