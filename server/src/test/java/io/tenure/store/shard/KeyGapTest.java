package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.host.idempotency.KeyCheck;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.ProtoCommit;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.testkit.Keys;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Command;
import io.tenure.wire.EarlierHome;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.MoveCommand;
import io.tenure.wire.MovePiece;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.MoveStatus;
import io.tenure.wire.MoveVerdict;
import io.tenure.wire.Question;
import io.tenure.wire.ShardEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An object that has come from shard 3 leaves for shard 2, with a key that it used in shard 3. */
class KeyGapTest {
  private static final String X = "till/x";
  private static final Duration WINDOW = Duration.ofMinutes(1);

  private static final class EveryGroupOnOnePeer implements GroupLocator {
    @Override
    public List<String> membersOf(int group) {
      return List.of("peer");
    }

    @Override
    public boolean isShard(int group) {
      return true;
    }

    @Override
    public int partitionOf(String object) {
      return 4;
    }
  }

  private final MemoryTable table = new MemoryTable();
  private final ManualLoop loop = new ManualLoop();
  private final ArrayDeque<ByteString> proposed = new ArrayDeque<>();
  private final ArrayDeque<Runnable> reads = new ArrayDeque<>();
  private final Shard shard =
      new Shard(
          new Machine.Parts(1, "store", table, proposed::add, loop, (_, it) -> takeAsTarget(it)),
          WINDOW,
          () -> 1 << 20,
          (_, _) -> Optional.empty(),
          new EveryGroupOnOnePeer());

  /** The leader's wall clock is behind, so the horizon has come to this time already. */
  private final long keyMillis = loop.wallMillis() + 10 * WINDOW.toMillis();

  private Lease sentLease;

  @Test
  void theHorizonPassesTheKeyWhileTheGapIsSought_someEarlierHomeStillAnswersForIt() {
    shard.leaderChanged("store", 1);
    pass();
    arrive();
    moveHorizonTo(keyMillis - 1);
    table.readAsideOn(reads::add);

    log(MoveCommand.newBuilder().setRequest(MoveRequest.newBuilder().setToShard(2).setMoves(1)));
    reads.remove().run();
    pass();
    moveHorizonTo(keyMillis + 1);
    reads.remove().run();
    pass();

    assertThat(new KeyCheck(sentLease).earlierHomesOf(keyMillis, 2)).isNotEmpty();
  }

  /** Here it uses one key that will be forgotten, and one that is dated a day later. */
  private void arrive() {
    Lease.Builder lease = Lease.newBuilder().setMoves(1).setNewestKeyMillis(keyMillis);
    lease.addEarlierHomes(EarlierHome.newBuilder().setShard(3).setNewestKeyMillis(keyMillis));
    MovePiece.Builder piece =
        MovePiece.newBuilder().setMove(1).setNumber(1).setLease(lease.build().toByteString());
    Instant later = Instant.ofEpochMilli(keyMillis).plus(Duration.ofDays(1));
    for (String key : List.of("opaque", Keys.timed(later))) {
      piece.addOldCommits(
          ProtoCommit.newBuilder()
              .setKey(KeyRecord.newBuilder().setKey(key))
              .build()
              .toByteString());
    }
    log(MoveCommand.newBuilder().setPiece(piece));
    log(MoveCommand.newBuilder().setVerdict(MoveVerdict.newBuilder().setMove(1).setHasMoved(true)));
  }

  private void takeAsTarget(Message message) {
    if (message instanceof Question question && question.hasMovePiece()) {
      MovePiece piece = question.getMovePiece();
      if (piece.getNumber() > 1 && piece.hasLease()) {
        sentLease = Records.parse(Lease.parser(), piece.getLease());
      }
      MoveStatus.Builder status =
          MoveStatus.newBuilder().setMoves(piece.getMove()).setIncomingPieces(piece.getNumber());
      Answer answer = Answer.newBuilder().setId(question.getId()).setMoveStatus(status).build();
      loop.execute(() -> shard.receive(Address.replica("peer", 2), answer));
    }
  }

  private void moveHorizonTo(long millis) {
    KeyClock.Builder clock =
        KeyClock.newBuilder().setNowMillis(millis + WINDOW.toMillis()).setHorizonMillis(millis);
    log(Command.newBuilder().setKeyClock(clock));
  }

  private void log(MoveCommand.Builder move) {
    log(Command.newBuilder().setMove(move.setObject(X)));
  }

  private void log(Command.Builder command) {
    ShardEntry entry = ShardEntry.newBuilder().addCommands(command).build();
    shard.apply(table.appliedIndex() + 1, entry.toByteString());
  }

  private void pass() {
    for (int step = 0; step < 4; step++) {
      loop.runFor(50);
      while (!proposed.isEmpty()) {
        shard.apply(table.appliedIndex() + 1, proposed.remove());
      }
    }
  }
}
