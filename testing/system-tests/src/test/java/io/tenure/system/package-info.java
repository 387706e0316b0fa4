/**
 * Tests of the whole system from outside, and what they share. Each cluster leaves its logs in
 * {@code testing/system-tests/target/clusters}.
 */
package io.tenure.system;
