/**
 * What an operator sees of a whole cluster and does to it: the questions that any node passes on to
 * the coordinator, and the commands that ask them. {@link io.tenure.admin.Envoy} runs on the node's
 * member loop, and the commands in a process of their own.
 */
package io.tenure.admin;
