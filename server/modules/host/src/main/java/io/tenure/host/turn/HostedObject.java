package io.tenure.host.turn;

import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.util.function.Consumer;

/**
 * One object on this host, from its claim to its release. The packages for calls, outboxes, rooms
 * and alarms each extend this by what they need of it. Only the host's loop may use it.
 */
public interface HostedObject {
  /** Its "type/name". */
  String object();

  TenancyView tenancy();

  /** The epoch of its lease, once the claim has been granted. */
  long epoch();

  /** Whether the host has let it go. That is final, since a new claim makes a new instance. */
  boolean isClosed();

  /** The time by which the shard wakes its objects. */
  long shardMillis();

  /** Queues a turn of the host's own, which has no deadline. */
  void enqueue(Call call, TurnPlan plan, Consumer<Reply.Builder> then);
}
