/**
 * The Java client. Start at {@link io.tenure.client.TenureClient}.
 *
 * <p>Any thread may use any of these classes. The logic is written once, in blocking style; an
 * asynchronous call runs that logic on a virtual thread.
 */
package io.tenure.client;
