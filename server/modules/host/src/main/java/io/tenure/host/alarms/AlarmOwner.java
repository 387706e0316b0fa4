package io.tenure.host.alarms;

import io.tenure.host.turn.HostedObject;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.util.function.Consumer;

/** What {@link AlarmTimers} needs of an object whose alarms it rings. */
public interface AlarmOwner extends HostedObject {
  /** False if the object is leaving, its host is too busy, or saved work is being held back. */
  boolean mayRingByTimer();

  /** Queues a turn for the first alarm that is due. */
  void ring(Call call, AlarmAttempt attempt, Consumer<Reply.Builder> then);
}
