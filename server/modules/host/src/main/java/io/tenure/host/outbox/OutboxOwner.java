package io.tenure.host.outbox;

import io.tenure.host.turn.HostedObject;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.DeadLetter;

/** What an outbox needs of the object whose messages and effects it holds. */
public interface OutboxOwner extends HostedObject {
  OutboxDispatcher outbox();

  /** The outbox has nothing more to do, and may be dropped. */
  void outboxEmptied();

  /** Takes over a dead letter that is a change of presence. The type must have that hook. */
  void resendPresence(Turn turn, DeadLetter letter);

  ObjectType type();

  /** Whether an effect may start on that type, which a deploy may have replaced. */
  boolean mayRunCode();

  /** Counts any use but an edge's call, so that the object is not released as idle. */
  void markUsed();
}
