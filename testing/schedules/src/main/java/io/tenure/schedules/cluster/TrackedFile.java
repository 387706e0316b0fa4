package io.tenure.schedules.cluster;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.RandomAccessFile;

/** What patched code opens in place of a plain file, so that a crash closes it too. */
public final class TrackedFile extends RandomAccessFile {
  public TrackedFile(File file, String mode) throws FileNotFoundException {
    super(file, mode);
    DiskHooks.disk().openFiles.add(getChannel());
  }
}
