package io.tenure.system;

import io.tenure.testkit.Cluster;
import io.tenure.testkit.Folders;
import io.tenure.testkit.Program;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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

  private static final Map<String, Integer> USES_BY_NAME = new ConcurrentHashMap<>();

  private Clusters() {}

  public static Cluster start(String name, String... options) {
    return startIn(emptyFolder(name), options);
  }

  public static Cluster startIn(Path folder, String... options) {
    var all = new ArrayList<>(SMALL_JVMS);
    all.addAll(List.of(options));
    return Cluster.start(folder, all);
  }

  /** A name that is used again gets a number, since the tests that use it may run at once. */
  public static Path emptyFolder(String name) {
    int use = USES_BY_NAME.merge(name, 1, Integer::sum);
    Path all = Program.repository().resolve("testing/system-tests/target/clusters");
    return Folders.emptied(all.resolve(use == 1 ? name : name + "." + use));
  }
}
