package io.tenure.node;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(name = "rehearse", hidden = true)
final class RehearseCommand implements Callable<Integer> {
  @Override
  public Integer call() throws Exception {
    long t = System.nanoTime();
    try (var rehearsal = new Rehearsal()) {
      for (int round = 0; round < Rehearsal.ROUNDS; round++) {
        rehearsal.playRound();
        if (round % 25 == 0 || round % 25 == 23) System.out.println(round + " " + (System.nanoTime() - t) / 1000000 + " cpu " + ProcessHandle.current().info().totalCpuDuration().get().toMillis());
      }
    }
    Thread.sleep(2000);
    System.out.println(Thread.getAllStackTraces().keySet());
    return 0;
  }
}
