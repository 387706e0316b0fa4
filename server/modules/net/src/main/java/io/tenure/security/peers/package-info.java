/**
 * Which messages a node may send to another, given its certificate. Pure functions, for any thread.
 */
package io.tenure.security.peers;
