/**
 * Clients' credentials: JSON Web Tokens and their scopes, the admin tokens, and each caller's
 * limits. Nothing here knows of HTTP requests or sockets, and any thread may use all of it.
 */
package io.tenure.security.tokens;
