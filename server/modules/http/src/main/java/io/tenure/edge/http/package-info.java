/**
 * HTTP/1.1 and WebSockets: health and metrics on every node, and on an edge the public interface.
 * Each connection belongs to one Netty event loop, which is also the loop of the lane it calls.
 */
package io.tenure.edge.http;
