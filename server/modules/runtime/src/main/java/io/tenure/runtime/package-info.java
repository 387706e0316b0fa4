/**
 * The user's object types: loading them from a jar, binding arguments, and running one turn against
 * a {@link io.tenure.runtime.TurnState}. It knows nothing of leases or messages. One thread at a
 * time uses an instance.
 *
 * <p>{@link io.tenure.runtime.Application} is the way in to types and their state. {@link
 * io.tenure.runtime.scheduling.HostLoop} is the loop that they run on; it sees to it that code
 * which never returns costs its own object alone.
 */
package io.tenure.runtime;
