/**
 * All that an object's author sees. Start at {@link io.tenure.api.DurableObject}.
 *
 * <p>An object's state may be touched only by the thread that runs its turn, and only during it.
 */
package io.tenure.api;
