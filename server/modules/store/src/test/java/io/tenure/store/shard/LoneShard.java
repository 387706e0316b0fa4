package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoCommit;
import io.tenure.legacy.ProtoOperation;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Batches;
import io.tenure.wire.Claim;
import io.tenure.wire.Command;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Lease;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Question;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.ShardEntry;
import io.tenure.wire.SnapshotOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A shard that leads a group of one, with a host that is spoken for. */
public final class LoneShard {
  final MemoryTable table = new MemoryTable();
  public final ManualLoop loop = new ManualLoop();

  /** Nothing commits meanwhile, but the shard still takes itself for the leader. */
  boolean isCutOff;

  private final ArrayDeque<ByteString> proposed = new ArrayDeque<>();
  private final List<Message> sent = new ArrayList<>();
  private final Shard shard;
  private long tenancy;
  private long batches;

  /** That of the entries that it applies from now on. */
  int format;

  public LoneShard(Duration keyWindow) {
    this(keyWindow, new ManualLoop().wallMillis());
  }

  public LoneShard(Duration keyWindow, long wallMillis) {
    loop.jumpWallClock(wallMillis - loop.wallMillis());
    var parts = new Machine.Parts(1, "store", table, proposed::add, loop, (_, it) -> sent.add(it));
    shard = new Shard(parts, keyWindow, () -> 1 << 20);
    shard.leaderChanged("store", 1);
    pass(Duration.ofMillis(200));
  }

  public void pass(Duration time) {
    for (long left = time.toMillis(); left > 0; left -= 50) {
      loop.runFor(Math.min(left, 50));
      while (!isCutOff && !proposed.isEmpty()) {
        ByteString stamp = ShardEntry.newBuilder().setFormat(format).build().toByteString();
        shard.apply(table.appliedIndex() + 1, proposed.remove().concat(stamp));
      }
      loop.runFor(0);
    }
  }

  public Answer ask(Question.Builder question) {
    return exchange(question.build(), Answer.class);
  }

  /** Asks without waiting. What comes back is among the {@link #answers}. */
  public void put(Question.Builder question) {
    sent.clear();
    shard.receive(Address.host("host"), question.build());
  }

  public List<Answer> answers() {
    return sent(Answer.class);
  }

  /** What has been sent since the last question or batch came. */
  <T> List<T> sent(Class<T> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Applies one entry at once. */
  public void log(Command... commands) {
    ShardEntry entry = ShardEntry.newBuilder().addAllCommands(List.of(commands)).build();
    shard.apply(table.appliedIndex() + 1, entry.toByteString());
  }

  public Answer importPage(ExportPage page) {
    return ask(Question.newBuilder().setImportPage(page));
  }

  long order(SnapshotOrder.Action action, long snapshot) {
    var order = SnapshotOrder.newBuilder().setAction(action).setSnapshot(snapshot);
    return ask(Question.newBuilder().setSnapshot(order)).getSnapshot();
  }

  Answer read(long snapshot, ByteString from) {
    var read = ReadSnapshot.newBuilder().setSnapshot(snapshot).setFrom(from);
    return ask(Question.newBuilder().setReadSnapshot(read));
  }

  public List<ExportPage> export() {
    return pagesOf(order(SnapshotOrder.Action.TAKE, 0));
  }

  List<ExportPage> pagesOf(long snapshot) {
    List<ExportPage> pages = new ArrayList<>();
    ByteString next = ByteString.EMPTY;
    do {
      Answer answer = read(snapshot, next);
      if (!answer.hasExported()) {
        throw new AssertionError("expected a page, but got " + answer);
      }
      pages.add(answer.getExported());
      next = answer.getExported().getNext();
    } while (!next.isEmpty());
    return pages;
  }

  public void openTenancy(long epochFloor) {
    var terms = OpenTenancy.newBuilder().setLengthMillis(3_600_000).setEpochFloor(epochFloor);
    // No host may ask for so long a tenancy, so it is put straight into the log.
    Command.Builder open = Command.newBuilder().setHost("host").setOpen(terms);
    proposed.add(ShardEntry.newBuilder().addCommands(open).build().toByteString());
    pass(Duration.ofMillis(5));
    tenancy =
        ask(Question.newBuilder().setRoster(Question.Plain.getDefaultInstance()))
            .getRoster()
            .getLastTenancy();
  }

  Lease claim(String object) {
    ProtoOperation.Builder claim = ProtoOperation.newBuilder().setClaim(Claim.getDefaultInstance());
    return send(claim.setObject(object)).getClaims(0).getLease();
  }

  /** Claims the object, and gives the commit its epoch and its sequence number. */
  public void write(String object, ProtoCommit.Builder commit) {
    Lease lease = claim(object);
    commit.setEpoch(lease.getEpoch()).setSequence(lease.getSequence() + 1);
    send(ProtoOperation.newBuilder().setObject(object).setCommit(commit));
  }

  /** The same for several commits in one batch. */
  public void writeAll(String object, List<ProtoCommit.Builder> commits) {
    Lease lease = claim(object);
    long sequence = lease.getSequence();
    ProtoBatch.Builder batch = ProtoBatch.newBuilder().setTenancy(tenancy).setNumber(++batches);
    for (ProtoCommit.Builder commit : commits) {
      commit.setEpoch(lease.getEpoch()).setSequence(++sequence);
      batch.addOperationsBuilder().setObject(object).setCommit(commit);
    }
    exchange(Batches.flat(batch.build()), BatchResult.class);
  }

  boolean tellsHostsToHoldMessages() {
    Batch renewal = Batch.newBuilder().setTenancy(tenancy).setNumber(++batches).build();
    return exchange(renewal, BatchResult.class).getHoldsMessages();
  }

  void loseAndRegainLeadership() {
    shard.leaderChanged("other", 2);
    shard.leaderChanged("store", 3);
  }

  BatchResult send(ProtoOperation.Builder operation) {
    ProtoBatch.Builder batch = ProtoBatch.newBuilder().setTenancy(tenancy).setNumber(++batches);
    return exchange(Batches.flat(batch.addOperations(operation).build()), BatchResult.class);
  }

  private <T> T exchange(Message message, Class<T> reply) {
    sent.clear();
    shard.receive(Address.host("host"), message);
    pass(Duration.ofMillis(5));
    return sent(reply).getLast();
  }
}
