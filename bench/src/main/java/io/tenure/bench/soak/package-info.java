/** A long run with steady state, which shows whether a cluster's past makes it slower or larger. */
package io.tenure.bench.soak;
