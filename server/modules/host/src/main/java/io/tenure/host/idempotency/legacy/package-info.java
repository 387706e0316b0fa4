/** Reads the forms in which earlier formats stored idempotency keys. */
package io.tenure.host.idempotency.legacy;
