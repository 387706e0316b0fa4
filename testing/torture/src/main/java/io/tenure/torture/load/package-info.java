/**
 * The clients. They use only the public contract, so they run against any cluster, and they judge
 * nothing: all that they send and receive goes to the recorder.
 *
 * <p>Each client is a virtual thread with a random generator of its own. What they share is safe
 * for any thread.
 */
package io.tenure.torture.load;
