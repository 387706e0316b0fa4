/**
 * Decides whether an idempotency key has been seen before, if possible without asking storage. Only
 * the host's loop may touch it.
 */
package io.tenure.host.idempotency;
