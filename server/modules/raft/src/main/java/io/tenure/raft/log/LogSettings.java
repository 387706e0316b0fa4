package io.tenure.raft.log;

import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * Where and how a replica's log is kept.
 *
 * @param segmentBytes how many bytes fill a file
 * @param keepsOldForm true for as long as an earlier release may open the files again. That would
 *     not read the node's log, so every sync then goes to the replica's own files.
 */
public record LogSettings(Path replicaFolder, long segmentBytes, BooleanSupplier keepsOldForm) {}
