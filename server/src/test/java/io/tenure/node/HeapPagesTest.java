package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapPagesTest {
  @Test
  void mappingsOfTheHeap_nameItsPagesByTheirPlaceInTheFile() {
    List<String> mappings =
        List.of(
            "40000000000-40000400000 rw-s 00a00000 00:01 7    /memfd:java_heap (deleted)",
            "40000400000-40000600000 rw-s 00000000 00:01 7    /memfd:java_heap (deleted)",
            "7f0000000000-7f0000200000 r--s 00200000 00:01 7    /memfd:java_heap (deleted)",
            "7f1000000000-7f1000800000 rw-s 00000000 00:01 9    /memfd:other (deleted)",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0    [vsyscall]");

    assertThat(HeapFile.pagesIn(mappings).stream()).containsExactly(0, 5, 6);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aPreparedHeap_keepsItsContents_andGrowsWithFewPageFaults() throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xms16m",
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"),
                UnderZgc.class.getName())
            .redirectErrorStream(true)
            .start();
    List<String> lines = jvm.inputReader().readAllLines();

    assertThat(jvm.waitFor()).as("%s", lines).isZero();
    assertThat(lines).contains("intact");
    assumeTrue(lines.contains("huge"), "the kernel gives no huge pages just now");
    // In small pages, 64 MiB take 16,384 faults.
    assertThat(Long.parseLong(lines.getLast())).isLessThan(8000);
  }

  static final class UnderZgc {
    private static volatile byte[] kept;

    private UnderZgc() {}

    public static void main(String[] arguments) throws IOException {
      HeapFile file = HeapFile.find().orElseThrow();
      var isPrepared = new AtomicBoolean();
      long[] counts = new long[1 << 20];
      CompletableFuture<Boolean> isIntact =
          CompletableFuture.supplyAsync(() -> countUntil(isPrepared, counts));
      new HeapPages(file).prepareFor(128 << 20);
      isPrepared.set(true);
      System.out.println(isIntact.join() ? "intact" : "changed");

      long before = pageFaults();
      kept = new byte[64 << 20];
      Arrays.fill(kept, (byte) 1);
      long faults = pageFaults() - before;
      System.out.println(file.pagesInUse().stream().allMatch(file::makeHuge) ? "huge" : "small");
      System.out.println(faults);
    }

    private static boolean countUntil(AtomicBoolean isOver, long[] counts) {
      long rounds = 0;
      do {
        Arrays.setAll(counts, i -> counts[i] + 1);
        rounds++;
      } while (!isOver.get());
      return Arrays.stream(counts).sum() == rounds * counts.length;
    }

    private static long pageFaults() throws IOException {
      return Long.parseLong(Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[9]);
    }
  }
}
