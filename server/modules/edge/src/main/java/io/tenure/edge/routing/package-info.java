/**
 * Finds an object's owner by hint, guess, directory and redirect, and retries through a failover.
 * Hints are shared by all lanes; everything else belongs to one lane's loop.
 */
package io.tenure.edge.routing;
