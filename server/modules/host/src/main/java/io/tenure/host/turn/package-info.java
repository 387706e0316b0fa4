/**
 * One turn's view of its object: {@link io.tenure.host.turn.Turn} gathers what the code reads,
 * writes and sends. Here too are the interfaces through which calls, outboxes, rooms and alarms
 * reach their object without knowing its class. A running turn may be on another thread, and all
 * else belongs to the host's loop.
 */
package io.tenure.host.turn;
