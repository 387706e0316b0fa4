/**
 * Activations: the objects in memory, their queues of calls, and their turns. Only the host's loop
 * may touch them.
 */
package io.tenure.host.object;
