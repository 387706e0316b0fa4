# Removed deploy key stops restarted hosts

The manual admits it. It is open.

## How it showed

After a rollout or rollback, the base may still bear the former key's signature. If that key is then removed, a host that restarts serves nothing until a jar is deployed to all names.

## Cause

A host verifies every bundle that it loads against the keys that it has now.

## Fix

There is none yet. We considered letting the deployment's signature vouch for its bundles, and having the command sign them again. But the command reads those bundles from the registry, which any host can write, so either would let a host have its own code signed.

## Cost

None.

## Test

`CodeFollowerTest`, as an expected failure.
