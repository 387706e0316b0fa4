package io.tenure.simulation;

import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoCommit;
import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.WakeUp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;

/**
 * The commits that the hosts of an earlier release really made in one scenario, by their objects.
 * The programs that have recorded them lie beside the files.
 */
record RecordedCommits(Map<String, List<ProtoCommit>> byObject) {
  static RecordedCommits of(String release, String scenario) throws IOException {
    String file = "half-done-by-" + release + ".gz";
    try (var in = new GZIPInputStream(RecordedCommits.class.getResourceAsStream(file))) {
      ProtoBatch recorded;
      do {
        recorded = ProtoBatch.parseDelimitedFrom(in);
      } while (!recorded.getOperations(0).getObject().equals(scenario));
      Map<String, List<ProtoCommit>> commits = new TreeMap<>();
      recorded.getOperationsList().stream()
          .skip(1)
          .forEach(
              it ->
                  commits
                      .computeIfAbsent(it.getObject(), _ -> new ArrayList<>())
                      .add(it.getCommit()));
      return new RecordedCommits(commits);
    }
  }

  /**
   * Stores them, and then stops and starts all hosts. The method is any that writes. Wake-ups are
   * lost until the test mends the network.
   */
  void giveTo(Workbench bench, String method, Map<String, ?> arguments) {
    SimNetwork network = bench.cluster.network;
    network.loses = it -> it instanceof WakeUp;
    byObject.forEach(
        (object, commits) -> {
          // The shard gets these commits in place of the one that the object's host sends.
          network.forger =
              (_, _, it) -> it instanceof Batch batch ? replace(batch, object, commits) : it;
          bench.call(object, method, arguments);
        });
    network.forger = (_, _, message) -> message;
    bench.cluster.hosts.forEach(SimNode::kill);
    bench.cluster.hosts.forEach(SimNode::start);
    bench.world.runFor(20_000);
  }

  private static Batch replace(Batch batch, String object, List<ProtoCommit> commits) {
    ProtoBatch.Builder forged = Batches.open(batch).clearOperations();
    for (ProtoOperation operation : Batches.operationsOf(batch)) {
      if (operation.hasCommit() && operation.getObject().equals(object)) {
        long epoch = operation.getCommit().getEpoch();
        commits.forEach(
            it ->
                forged.addOperations(
                    operation.toBuilder().setCommit(it.toBuilder().setEpoch(epoch))));
      } else {
        forged.addOperations(operation);
      }
    }
    return Batches.flat(forged.build());
  }
}
