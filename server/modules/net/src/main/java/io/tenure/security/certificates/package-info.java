/**
 * X.509 certificates: the identity that a node's certificate carries, the folder in which a node
 * finds its own, and the small certificate authority behind {@code ./tenure cert}. Values are
 * immutable, so any thread may hold one.
 */
package io.tenure.security.certificates;
