/**
 * Decides whether an answer can be right, from what was sent and answered before it. No I/O.
 *
 * <p>An object's writes have two numbers. The <em>ordinal</em> is the order in which they were
 * sent, and is written into their content. The <em>seq</em> is the order in which the object
 * applied them; every add is of 1, so a counter's value is its seq.
 *
 * <p>A {@link io.tenure.bench.check.Subscription} belongs to its socket's thread. Any thread may
 * use the rest.
 */
package io.tenure.bench.check;
