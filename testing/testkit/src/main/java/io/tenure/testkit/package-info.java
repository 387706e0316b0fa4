/**
 * A cluster of real processes, and a plain client for it. It uses what any user has ({@code
 * ./tenure dev}, {@code cluster.json}, HTTP, WebSockets and signals) and none of the server's
 * classes. The system property {@code tenure.root} names the repository, already built.
 *
 * <p>Any thread may use any class here. An interruption ends a wait with an unchecked exception.
 */
package io.tenure.testkit;
