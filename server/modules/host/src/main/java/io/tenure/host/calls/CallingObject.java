package io.tenure.host.calls;

import io.tenure.host.commit.OutputGate;
import io.tenure.host.turn.HostedObject;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Call;
import io.tenure.wire.MessageId;
import io.tenure.wire.OutboxItem;
import java.util.function.Consumer;

/** What a transaction needs of an object that takes part in it, as its root or as a callee. */
public interface CallingObject extends HostedObject {
  Decisions decisions();

  Participant participant();

  ObjectType type();

  /** An id that this object has never used, under any owner. */
  MessageId nextId();

  /** Sends the output once the claim and all commits so far are durable. */
  void onceDurable(OutputGate.Output output);

  /**
   * Commits these writes for the turn that is under way, with the record that its key is in use.
   */
  void saveUnfinished(Consumer<Turn> writes);

  long wallMillis();

  /** Whether any call is running or waiting. */
  boolean hasCalls();

  /** Forgets the object's plain fields, which may show writes that have been dropped. */
  void discardInstance();

  /** Writes the messages and effects that the turn has posted into the object's outbox. */
  void appendToOutbox(Turn turn);

  /** Adds an item of the host's own. The turn must be able to read the outbox's head. */
  void appendToOutbox(Turn turn, OutboxItem.Builder item);

  /** Queues a signal from the object to itself, whose reply nobody awaits. */
  void enqueueSignal(Call call);
}
