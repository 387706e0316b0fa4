/** Draws reports as SVG. It all runs on the caller's thread. */
package io.tenure.bench.plot;
