/**
 * Counts the memory that the HTTP port's connections hold, and paces how fast each is read, so that
 * no client can fill the heap or keep a loop to itself. Each connection has a {@link
 * io.tenure.edge.metering.Holding}, and each Netty loop has one {@link
 * io.tenure.edge.metering.Holdings}, which sheds connections when their sum is too large. Nothing
 * here knows what a request means.
 */
package io.tenure.edge.metering;
