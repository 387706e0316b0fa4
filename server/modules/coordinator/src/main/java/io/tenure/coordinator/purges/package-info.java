/** Declares jurisdictions, and orders the purges that follow a declaration or an erasure. */
package io.tenure.coordinator.purges;
