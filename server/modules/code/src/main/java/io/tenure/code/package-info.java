/**
 * The protocol of deploys, without I/O. The {@link io.tenure.code.Registry} stores versions of the
 * application, a {@link io.tenure.code.CodeFollower} on each host takes them up, and a {@link
 * io.tenure.code.DeployRelay} on an edge asks hosts and shards on behalf of the command.
 */
package io.tenure.code;
