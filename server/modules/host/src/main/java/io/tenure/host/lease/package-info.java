/**
 * The rules for holding leases: for how long a tenancy is valid, which shares it is heir to, when
 * the host claims an object, and when an idle one is released. Only the host's loop may touch them,
 * except where a class says otherwise.
 */
package io.tenure.host.lease;
