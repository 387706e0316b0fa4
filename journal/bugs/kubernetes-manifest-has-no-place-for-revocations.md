# The Kubernetes manifest had no place for revoked certificates

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. A `ca.crl` in the secret would not have reached any node.

## Cause

The volume lists the keys that it takes from the secret.

## Fix

It lists `ca.crl` for each node. The secret is marked as optional, so that this key may be absent.

## Cost

A pod whose secret is missing now starts and exits, where it waited.

## Tests

`KubernetesManifestTest` fails without the fix. The manifest was not applied to a cluster.
