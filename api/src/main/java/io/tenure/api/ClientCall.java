package io.tenure.api;

/**
 * What a client is about to do. See {@link DurableObject#onClientCall}.
 *
 * @param method the method's name. It is "onRequest" for an HTTP request, and "onConnect" for a
 *     socket that is opening
 * @param isReadOnly it is a {@link ReadOnly} method, a {@code GET} for the HTTP handler, or a
 *     socket whose calls will each come here by themselves. For a raw socket it is false
 */
public record ClientCall(String method, boolean isReadOnly) {}
