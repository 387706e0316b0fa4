/**
 * A host's tenancies, through which it holds leases, and the ways in which it gives leases up. Only
 * the host's loop may touch them.
 */
package io.tenure.host.lease;
