/**
 * The y-websocket protocol, by which Yjs editors reach a document under {@code /yjs/}. The HTTP
 * port knows it only as an {@link io.tenure.edge.http.SocketProtocol}. All of it runs on the loop
 * of its socket.
 */
package io.tenure.edge.yjs;
