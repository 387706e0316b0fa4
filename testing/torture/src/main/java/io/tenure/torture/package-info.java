/**
 * {@code ./tenure torture}: the command line, and the wiring of one run.
 *
 * <p>It is written from the promises and the public contract, and uses none of the server's
 * classes. Everything here runs on the main thread.
 */
package io.tenure.torture;
