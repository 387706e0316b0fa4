/**
 * Decides who a peer or a client is, and what it may do. The packages that own sockets ask here,
 * and act on the answer. Everything in this package is immutable or safe for any thread.
 */
package io.tenure.security;
