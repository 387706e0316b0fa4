# `erase` overlooked files, and reported success

A tester found two cases: a node that had given up the role `store` kept its replicas, and a store kept its old ones in `unclaimed-…`. Both times `erase` exited with 0 and a jurisdiction was said to hold. Reading found more: a `before-vouch` copy or a `table.next` that a crash had left, a replica whose deletion had failed, and the node's log after its last shard had gone.

Success meant that nothing on two lists had objected: the present stores, and the known names of folders. The coordinator and the command also judged separately.

Now `Receipts` alone judges, and demands a receipt from every node that is a store or has been one. A node reports every file that no running replica answers for, whatever its name. It works out its claim first and looks at the disk second. The model `receipts.pml` shows why, and also showed that a receipt must name its shards: a store that had none could fetch a peer's old files just after it had reported. Copies that a crash has cut short are deleted when their replica starts.

The model takes it that an existing replica fetches no further table in the few seconds between its last report and the verdict.

The cost is that a receipt is one report older, and that an operator's own files under `groups` make `erase` exit with 1. The command also gives up after 30 s on an obstacle that it can name, where it used to wait for ever.

The test is `ReceiptsTest`, and the scripts are `erase-overlooks-*.js` in `checks/defects/change`.
