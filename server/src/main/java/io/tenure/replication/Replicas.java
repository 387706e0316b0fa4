package io.tenure.replication;

import com.google.protobuf.Message;
import io.tenure.group.Machine;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** All of one node's replicas. Only the signatures so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class Replicas implements Receiver, AutoCloseable {
  public record Settings(Path folder, long checkpointBytes, long cacheBytes) {}

  public Replicas(String node, Settings settings, Function<Address, Outbox> outboxes) {}

  public Receiver ensure(Placement placement, Machine.Factory machines) {
    throw new UnsupportedOperationException();
  }

  public void remove(int group) {}

  public List<ReplicaStatus> status() {
    return List.of();
  }

  public List<Integer> vouch() {
    return List.of();
  }

  @Override
  public void receive(Address from, Message message) {}

  @Override
  public void close() {}
}
