/**
 * One huge room. This process posts and kills; child processes listen. They share a machine, and so
 * a monotonic clock, and each works out from the seed when every post is due and what it says. In a
 * child, a gallery and its listeners belong to one event loop, and the script is shared.
 */
package io.tenure.bench.room;
