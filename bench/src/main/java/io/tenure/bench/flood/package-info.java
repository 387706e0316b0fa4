/**
 * Overload: finds what a cluster can take, offers it several times that, and sees what is left. A
 * crowd, with its pools, lines and score, belongs to one event loop. Targets are shared.
 */
package io.tenure.bench.flood;
