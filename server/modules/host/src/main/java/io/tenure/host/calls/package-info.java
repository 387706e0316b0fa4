/**
 * Calls between objects. A turn and all its calls form one transaction, which is committed in two
 * phases. The <em>root</em> is the object whose turn began the calls.
 *
 * <ol>
 *   <li>A call of a method that writes locks its callee, and leaves its changes there as a
 *       <em>step</em>, in memory. Each call and each reply carries the list of the transaction's
 *       last step in each object. A caller that catches a failure goes on with its old list, and so
 *       drops all that the failed call did.
 *   <li>When the root's code returns, each listed callee is asked to <em>prepare</em>: it saves
 *       that step, unapplied, and votes. Until then it may drop its lock for any reason, and the
 *       root then starts afresh. From then on only the root's verdict unlocks it.
 *   <li>The root's own commit holds a <em>decision</em> row. That is the commit point.
 *   <li>The root repeats its verdict until each callee has applied its step, and then deletes the
 *       row. A locked callee also asks the root, where a transaction that is neither open nor
 *       decided counts as aborted.
 * </ol>
 *
 * <p>{@link io.tenure.host.calls.CallingTurn} makes the calls, {@link
 * io.tenure.host.calls.Participant} is the callee, and {@link io.tenure.host.calls.Decisions} is
 * the root's memory. {@code journal/atomic-calls.md} has the reasons.
 */
package io.tenure.host.calls;
