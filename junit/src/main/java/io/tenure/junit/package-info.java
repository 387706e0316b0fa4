/**
 * Tests objects without a cluster. Start at {@link io.tenure.junit.TenureExtension}.
 *
 * <p>Object code is run by the hosts' own runtime, so arguments, stored values and their limits
 * behave as on a cluster. This package stands in for the rest: leases, storage and edges.
 */
package io.tenure.junit;
