/** The form in which earlier releases wrote their logs. */
package io.tenure.raft.log.legacy;
