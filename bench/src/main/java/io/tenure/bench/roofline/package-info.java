/**
 * The least that does a counter's job, as a bound on how cheap and quick Tenure could be.
 *
 * <p>It parses HTTP and JSON, has a write on the disks of two regions before it answers, and
 * applies the write in all three. It has no elections, leases, key lookups, admission, tables on
 * disk or recovery, and each counter must always be called in the same region. It is only for
 * measuring.
 */
package io.tenure.bench.roofline;
