/**
 * Calls from a turn to another object, for whose answers the turn waits. Only the host's loop may
 * touch this.
 */
package io.tenure.host.calls;
