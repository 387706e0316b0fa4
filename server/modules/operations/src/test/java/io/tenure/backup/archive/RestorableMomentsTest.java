package io.tenure.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.backup.Manifest;
import io.tenure.backup.Scratch;
import io.tenure.backup.Selection;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.wire.BaseHeader;
import io.tenure.wire.Change;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Lease;
import io.tenure.wire.RemovedHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The check, the latest moment and a restore agree. Shard 1 has its history from 10 to 100. */
class RestorableMomentsTest {
  private static final String CLUSTER = "00000000-0000-0000-0000-000000000001";

  private Archive archive;
  private Roster roster;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    archive = Archive.of(new FolderStorage(folder), CLUSTER);
    roster = archive.roster();
    writeBase(1, 10);
    writeLog(1, 10, 100);
  }

  @Test
  void aBaseIsAheadOfItsLog_theLatestMomentIsWhereThatLogEnds() throws Exception {
    writeBase(2, 10);
    writeLog(2, 10, 80);
    writeBase(2, 120);

    assertHasJust(10, 80);
  }

  @Test
  void oneShardEndsWithinAnothersGap_theLatestMomentIsBeforeThat() throws Exception {
    writeBase(2, 10);
    writeLog(2, 10, 50);
    archive.shard(2).storage.write(ShardFiles.GAPS + Times.inName(50), new byte[0]);
    writeBase(2, 120);
    writeLog(2, 120, 130);

    assertHasJust(10, 50);
  }

  @Test
  void oneShardEndsWhereAnothersFileIsMissing_thatIsDamage() throws Exception {
    writeBase(2, 10);
    writeLog(2, 10, 50);
    writeBase(2, 120);
    writeLog(2, 120, 130);

    assertThatThrownBy(archive::end).hasMessageContaining("shard 2 has no file");
    assertThatThrownBy(() -> ArchiveCheck.of(archive)).hasMessageContaining("shard 2 has no file");
  }

  @Test
  void aNewShardHasNeverReachedThePlace_theMomentsBeforeItStay() throws Exception {
    roster.noteMaking(archive.storage, 2, 60);
    roster.noteShard(archive.storage, 2);

    assertHasJust(10, 59);
  }

  @Test
  void aJurisdictionsPlaceIsNotGiven_onlyMomentsSinceItsDeclarationNeedIt() throws Exception {
    roster.noteDeclaration(archive.storage, "eu", 60);
    roster.noteElsewhere(archive.storage, "eu");

    restore(59);
    assertThatThrownBy(() -> restore(60)).hasMessageContaining("--place-of eu=");
    assertThat(ArchiveCheck.of(archive))
        .startsWith(span(10, 59))
        .last()
        .asString()
        .contains("The objects of eu are left out");
  }

  @Test
  void anObjectHasGoneIntoAJurisdiction_theMomentsThatHadItAreNotListed() throws Exception {
    writeLog(1, 100, 200, arrival("t/eu-ann", 120, 0));
    mark(150, RemovedHistory.newBuilder().addPrefixes("eu-"));
    writeBase(1, 150);

    assertThat(ArchiveCheck.of(archive)).containsExactly(span(10, 119), span(150, 200));
    restore(119);
    restore(150);
    assertThatThrownBy(() -> restore(120)).hasMessageContaining("has gone into a jurisdiction");
  }

  @Test
  void anErasedNameHasMovedInBeforeItsPurge_thoseMomentsAreRefusedAndNotListed() throws Exception {
    writeLog(1, 100, 200, arrival("t/ann", 120, 1));
    mark(150, RemovedHistory.newBuilder().addErased("t/ann").addErasures(1));
    writeBase(1, 150);

    assertThat(ArchiveCheck.of(archive)).containsExactly(span(10, 119), span(150, 200));
    assertThatThrownBy(() -> restore(149)).hasMessageContaining("t/ann was being erased");
  }

  private void assertHasJust(long from, long to) throws Exception {
    assertThat(archive.end()).isEqualTo(to);
    assertThat(ArchiveCheck.of(archive)).containsExactly(span(from, to));
    restore(from);
    restore(to);
  }

  private void restore(long time) throws Exception {
    try (var scratch = new Scratch()) {
      new Moment(archive, time).extract(Selection.EVERYTHING, scratch);
    }
  }

  private static String span(long from, long to) {
    return "It has every moment from %s to %s.".formatted(Times.instant(from), Times.instant(to));
  }

  private static Change arrival(String object, long time, long erasures) {
    Lease lease = Lease.newBuilder().setEpoch(1).setSequence(1).setErasures(erasures).build();
    return Change.newBuilder()
        .setObject(object)
        .setTime(time)
        .setLease(lease.toByteString())
        .build();
  }

  private void mark(long until, RemovedHistory.Builder mark) throws IOException {
    archive.shard(1).storage.write(Removals.FOLDER + Times.inName(until), Sealed.of(mark.build()));
  }

  private void writeLog(int shard, long from, long to, Change... changes) throws IOException {
    var file =
        new SegmentFile(
            Formats.NEWEST, List.of(changes), /* keepsNoShares= */ false, roster.known());
    archive.shard(shard).write(new Segment(0, from, to, 0), file);
  }

  private void writeBase(int shard, long time) throws IOException {
    roster.noteShard(archive.storage, shard);
    var base = new Base(0, time);
    ClusterMap map = ClusterMap.newBuilder().setCluster(CLUSTER).setFormat(Formats.NEWEST).build();
    Group group = Group.newBuilder().setId(shard).setKind(Group.Kind.SHARD).setHome("a").build();
    Manifest manifest =
        Manifest.of(
            map,
            ByteString.copyFrom(new byte[16]),
            base.id(),
            Times.instant(time),
            List.of(Manifest.Source.of(group, map, 0, 0)));
    var header = BaseHeader.newBuilder().setManifest(ByteString.copyFrom(manifest.encode()));
    archive.shard(shard).storage.write(base.name(), Sealed.of(header.build()));
  }
}
