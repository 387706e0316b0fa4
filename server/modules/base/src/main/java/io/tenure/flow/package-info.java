/**
 * The parts from which every role builds its flow control. docs/flow.md explains the model.
 *
 * <p>A {@link io.tenure.flow.Limiter} is the hard bound on a queue or a buffer, in calls and bytes,
 * and any thread may use it. An {@link io.tenure.flow.OverloadDetector} says when a queue is not
 * draining, and a {@link io.tenure.flow.Window} then holds calls back at the edge. Those, and the
 * rest, each belong to one loop.
 */
package io.tenure.flow;
