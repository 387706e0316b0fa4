/**
 * The user's object types: loading them from a jar, binding arguments, and running one turn against
 * a {@link io.tenure.app.TurnState}. It knows nothing of leases or messages. One thread at a time
 * uses an instance.
 */
package io.tenure.app;
