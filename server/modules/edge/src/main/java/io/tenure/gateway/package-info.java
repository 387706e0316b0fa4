/**
 * Carries messages between sites and hosts through a few edges in the regions, the gateways, so
 * that they share packets. A gateway is part of the network: keys, retries, subscriptions and the
 * order of a socket's calls remain a matter between the site and the host. See
 * docs/internals/gateways.md.
 */
package io.tenure.gateway;
