/** A cluster that grows and shrinks under load. */
package io.tenure.bench.growth;
