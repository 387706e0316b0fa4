# A deploy's command waited for a shard that had never had a leader

The manual admitted it.

## How it showed

A store died as its shard was founded. A deploy took effect, but its command waited until `--repair-after` or its timeout.

## Cause

The command waits until every shard has the deployment's mark. It could not pass over an unfounded shard, which has no objects: that may have had a leader unreported, and an old mark. A tenancy there would then let a host answer reads of unused names with old code.

## Fix

A host gives a shard its first mark only once the shard is founded. That mark comes from a later reading of the registry, so from format 4 on a deploy passes over the shards that the confirmed map shows as unfounded.

## Cost

A new shard is marked when the map says that it is founded, and no longer a moment before.

## Tests

`DeployStormTest.aNewShardNeverGetsALeader_aDeployFinishes` and `DeploymentFenceTest.shardAnswersBeforeItIsFounded_…`. `testing/models/deploys.pml` holds, and runs old code with `MARK_BEFORE_FOUNDING`.
