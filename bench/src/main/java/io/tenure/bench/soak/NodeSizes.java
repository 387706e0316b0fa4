package io.tenure.bench.soak;

import io.tenure.bench.drive.Footprint;
import io.tenure.bench.scenario.Site;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;

/** The largest data folder and the largest resident memory among the nodes on this machine. */
record NodeSizes(long diskBytes, long residentBytes) {
  static NodeSizes of(Site site) throws IOException {
    long disk = 0;
    long resident = 0;
    for (var node : site.pids().entrySet()) {
      if (node.getValue() != 0) {
        disk = Math.max(disk, bytesIn(site.folders().get(node.getKey()).toFile()));
        resident = Math.max(resident, (long) Footprint.residentKib(node.getValue()) << 10);
      }
    }
    return new NodeSizes(disk, resident);
  }

  /** Unlike {@code Files.walk}, this passes over files that are deleted meanwhile. */
  private static long bytesIn(File file) {
    File[] children = file.listFiles();
    return children == null
        ? ownShareOf(file)
        : Arrays.stream(children).mapToLong(NodeSizes::bytesIn).sum();
  }

  /** A checkpoint shares its files with the table, by hard links. */
  private static long ownShareOf(File file) {
    try {
      return file.length() / Math.max(1, (int) Files.getAttribute(file.toPath(), "unix:nlink"));
    } catch (IOException _) {
      return 0;
    }
  }
}
