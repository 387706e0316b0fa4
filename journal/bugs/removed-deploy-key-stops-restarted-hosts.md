# Removed deploy key stops restarted hosts

The manual admitted it.

## How it showed

After a rollout or rollback, the base may still bear the former key's signature. If that key is then removed, a host that restarts serves nothing until a jar is deployed to all names.

## Cause

A host verifies every bundle that it loads against the keys that it has now.

## Fix

A host notes the deployment that it has last accepted in its data folder (`RememberingTrust`). If it is offered that very deployment again, it checks only the deployment's own signature.
That must be by a present key. So a key that is removed still stops whatever it has deployed, and the note lets no code in by itself.

We considered letting the deployment's signature vouch for its bundles, and having the command sign them again. But the command reads those bundles from the registry, which any host can write, so either would let a host have its own code signed.

## Cost

One small file for each deploy. To be rid of a version that a stolen key has signed, deploy another to all names: a rollout or a rollback with the new key keeps it running.

## Why a new host must wait

A host that has never accepted the deployment, such as one with an empty folder, has nothing by which to check the old signature. It serves nothing until a jar is deployed to all names.

Take two clusters. In one, the operator's former key signed the base. In the other, a thief of a host's key has put a base into the registry under a key of its own, and the operator has then rolled a candidate out over it.
The new host sees the same in both: a deployment by the present key, whose base has a signature that it does not know. If it serves in the first, it runs the thief's code in the second.

## Test

`RememberingTrustTest`. `CodeFollowerTest` demands the new host's refusal.
