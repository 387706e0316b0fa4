/**
 * Runs an object's due alarms when its shard asks for that. Only the host's loop may touch this.
 */
package io.tenure.host.alarms;
