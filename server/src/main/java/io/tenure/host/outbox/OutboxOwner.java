package io.tenure.host.outbox;

import io.tenure.host.turn.HostedObject;
import io.tenure.runtime.ObjectType;

/** What an outbox needs of the object whose messages and effects it holds. */
public interface OutboxOwner extends HostedObject {
  OutboxDispatcher outbox();

  /** The outbox has nothing more to do, and may be dropped. */
  void outboxEmptied();

  ObjectType type();

  /** Whether an effect may start on that type, which a deploy may have replaced. */
  boolean mayRunCode();

  /** Counts any use but an edge's call, so that the object is not released as idle. */
  void markUsed();
}
