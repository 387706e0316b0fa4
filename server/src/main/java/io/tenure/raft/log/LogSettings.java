package io.tenure.raft.log;

import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Where and how a replica's log is kept.
 *
 * @param segmentBytes how many bytes of records fill a file
 * @param keepsOldForm true for as long as an earlier release may open the files again
 * @param canBeDirect whether writes to a file can bypass the system's cache
 */
public record LogSettings(
    Path replicaFolder,
    long segmentBytes,
    BooleanSupplier keepsOldForm,
    Predicate<Path> canBeDirect,
    LongSupplier nanoTime) {
  public LogSettings(Path replicaFolder, long segmentBytes, BooleanSupplier keepsOldForm) {
    this(replicaFolder, segmentBytes, keepsOldForm, BlockWriter::canBeDirect, System::nanoTime);
  }
}
