package io.tenure.system;

import io.tenure.testkit.Cluster;
import io.tenure.testkit.Folders;
import io.tenure.testkit.Program;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts the tests' clusters. */
public final class Clusters {
  public static final String FAR_APART = "--rtt=30,80,150";
  public static final String SEPARATE_ROLES = "--hosts=1";

  /** These JVMs live too briefly to repay the optimising compiler, and many run at once. */
  public static final List<String> SMALL_JVMS =
      List.of(
          "--jvm-option=-XX:TieredStopAtLevel=1",
          "--jvm-option=-Xmx1g",
          "--jvm-option=-Dtenure.heapReserveMib=0");

  private Clusters() {}

  public static Cluster start(String name, String... options) {
    return startIn(emptyFolder(name), options);
  }

  public static Cluster startIn(Path folder, String... options) {
    var all = new ArrayList<>(SMALL_JVMS);
    all.addAll(List.of(options));
    return Cluster.start(folder, all);
  }

  public static Path emptyFolder(String name) {
    return Folders.emptied(
        Program.repository().resolve("testing/system-tests/target/clusters/" + name));
  }
}
