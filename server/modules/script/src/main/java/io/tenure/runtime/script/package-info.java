/**
 * Runs objects that are written in TypeScript, in Node processes under the host.
 *
 * <p>A turn has a worker process to itself, and its thread waits for that process. The script's
 * reads and writes come back as requests, which {@link io.tenure.runtime.UserObject} serves just as
 * it does those of Java code. So a worker holds nothing that cannot be lost, and killing it ends
 * one turn only. The other side of the protocol is the repository's {@code typescript/src/worker},
 * which is part of each bundle. See journal/typescript.md.
 */
package io.tenure.runtime.script;
