package io.tenure.raft.snapshot;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import io.tenure.kv.Folders;
import io.tenure.wire.CheckpointMessage.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * JRaft's folder of checkpoints, without JRaft's way of fetching them. By the time that JRaft hears
 * of an offer the files are here and have been checked, so its copy only makes hard links.
 */
public final class CheckpointStorage extends LocalSnapshotStorage {
  private static final ScopedValue<CheckpointDownload> FETCHED = ScopedValue.newInstance();

  public CheckpointStorage(Path folder, RaftOptions options) {
    super(folder.toString(), null, options);
  }

  /** If the work passes an offer to JRaft, then JRaft takes its files from this download. */
  static void withFilesOf(CheckpointDownload download, Runnable work) {
    ScopedValue.where(FETCHED, download).run(work);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    return FETCHED.isBound() ? new Linker(FETCHED.get()) : null;
  }

  private final class Linker extends SnapshotCopier {
    private final CheckpointDownload download;
    private SnapshotReader reader;

    Linker(CheckpointDownload download) {
      this.download = download;
    }

    /** The work is done here, because JRaft holds a lock while it starts a copy. */
    @Override
    public void join() {
      try {
        link();
        reader = open();
      } catch (IOException e) {
        setError(RaftError.EIO, "%s", e);
      }
    }

    private void link() throws IOException {
      SnapshotWriter writer = create();
      if (writer == null) {
        throw new IOException("cannot make a folder for the checkpoint");
      }
      Path folder = Path.of(writer.getPath());
      for (File file : download.files()) {
        Files.createLink(folder.resolve(file.getName()), download.folder.resolve(file.getName()));
        writer.addFile(file.getName());
      }
      Folders.sync(folder);
      writer.saveMeta(download.meta);
      writer.close();
    }

    @Override
    public SnapshotReader getReader() {
      return reader;
    }

    @Override
    public void start() {}

    /** A checkpoint holds only committed entries, so it is good in any later term too. */
    @Override
    public void cancel() {}

    @Override
    public void close() {}
  }
}
