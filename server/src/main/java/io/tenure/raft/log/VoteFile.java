package io.tenure.raft.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.FailureLatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * A replica's term and vote, as one line: checksum, format, term, node. JRaft's own file has no
 * checksum, and a damaged term would spread to the whole group. The format is also that of the log.
 */
public final class VoteFile implements RaftMetaStorage {
  private static final int FORMAT = 2;

  private final Path file;
  private final FailureLatch latch;
  private volatile long term;
  private PeerId votedFor = PeerId.emptyPeer();

  /** The thread that is inside {@link #savingOnce}, if one is. */
  private Thread deferring;

  /** Null unless a change has been put off. */
  private Vote unsaved;

  private record Vote(long term, PeerId peer) {}

  public VoteFile(Path folder, FailureLatch latch) throws IOException {
    this.file = folder.resolve("vote");
    this.latch = latch;
    Folders.create(folder);
    if (Files.exists(file)) {
      load();
    }
  }

  /** The replica is then like one with an old disk, whose gate keeps it from voting twice. */
  public static void deleteIfDamaged(Path folder) throws IOException {
    try {
      new VoteFile(folder, new FailureLatch(_ -> {})).shutdown();
    } catch (DiskException e) {
      if (!e.isDamage()) {
        throw e;
      }
      Files.delete(folder.resolve("vote"));
    }
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  /** The term that is on disk. Any thread may ask. */
  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public synchronized boolean setTerm(long term) {
    return setTermAndVotedFor(term, unsaved == null ? votedFor : unsaved.peer());
  }

  @Override
  public synchronized boolean setVotedFor(PeerId peer) {
    return setTermAndVotedFor(unsaved == null ? term : unsaved.term(), peer);
  }

  @Override
  public synchronized boolean setTermAndVotedFor(long term, PeerId peer) {
    unsaved = new Vote(term, peer);
    return Thread.currentThread().equals(deferring) ? !latch.isBlown() : save();
  }

  /**
   * Writes the file once for all of the work's changes, before it returns. JRaft would save a new
   * term and a vote in that term one after the other. The work must tell no peer of either. If the
   * write fails, the latch is blown.
   */
  public <T> T savingOnce(Supplier<T> work) {
    synchronized (this) {
      deferring = Thread.currentThread();
    }
    try {
      return work.get();
    } finally {
      synchronized (this) {
        deferring = null;
        if (unsaved != null) {
          save();
        }
      }
    }
  }

  private boolean save() {
    long term = unsaved.term();
    PeerId peer = unsaved.peer();
    unsaved = null;
    if (latch.isBlown()) {
      return false;
    }
    String content = FORMAT + " " + term + " " + peer + "\n";
    Path next = file.resolveSibling("vote.next");
    try {
      Files.writeString(next, checksum(content) + " " + content);
      Folders.sync(next);
      Folders.rename(next, file);
    } catch (IOException e) {
      latch.blow(DiskException.of(e));
      return false;
    }
    this.term = term;
    this.votedFor = peer;
    return true;
  }

  @Override
  public void shutdown() {}

  private void load() throws IOException {
    String[] line = new String(Files.readAllBytes(file), UTF_8).split(" ", 2);
    if (line.length < 2 || !line[0].equals(checksum(line[1]))) {
      throw DiskException.damaged(file + " does not match its checksum");
    }
    String[] fields = line[1].strip().split(" ", 3);
    long format = Long.parseLong(fields[0]);
    if (format != FORMAT) {
      throw DiskException.unknownFormat(file.toString(), format, FORMAT);
    }
    term = Long.parseLong(fields[1]);
    votedFor = PeerId.parsePeer(fields[2]);
  }

  private static String checksum(String content) {
    CRC32C crc = new CRC32C();
    crc.update(content.getBytes(UTF_8));
    return Long.toHexString(crc.getValue());
  }
}
