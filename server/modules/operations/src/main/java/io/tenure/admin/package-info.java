/**
 * What an operator sees of a whole cluster and does to it: the questions that any node passes on to
 * the coordinator, and the commands that ask them. It also finds out how much of the cluster an
 * edge can reach. {@link io.tenure.admin.Envoy} runs on the node's member loop, and the commands in
 * a process of their own.
 */
package io.tenure.admin;
