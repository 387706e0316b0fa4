/**
 * TCP in memory and in simulated time, below Netty. The server's own links, queues and time-outs
 * run on top of it unchanged.
 */
package io.tenure.schedules.net;
