/**
 * Measures what a host's calls are for: which types and methods, and which objects. Only operators
 * see the results, and no decision depends on them. Each of a host's loops has its own instances.
 */
package io.tenure.host.usage;
