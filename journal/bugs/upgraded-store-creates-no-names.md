# With certificates, an upgraded store served no new name

A tester of the operator's tools found it.

## How it showed

`checks/defects/upgraded-store-creates-no-names.js` upgrades the coordinators of a d105f5d5 cluster, and then one store that is no member of the directory. Every first write of a name in that store's shard timed out, while `status` showed no problem.

## Cause

A shard [asks the directory](host-key-writes-in-the-wrong-shard.md) before it grants the first lease on a name, or moves a name that was never written. It asked with `confirm_home`, which d105f5d5 allows only from an edge's or a host's certificate. Old members dropped the question.

## Fix

A shard asks with `confirm_map`, which every version allows from a store. A partition of any version answers a question that it has no special case for as it answers `confirm_home`, so the proof is as strong as before, during an upgrade too.
Only edges and hosts may send `confirm_home` again.

Asking a learner in the store's own region would not have been enough, since that learner may be old too, and a region with a member has none.

## Other messages that the old rules drop

`MessageRules` had been loosened in three places since d105f5d5, so only those can let a message pass here that is dropped there. This was one. The other two remain, and neither holds up a call.

- An edge asks the coordinators to confirm the map [before a listing](listing-omits-a-new-shard.md). An old leader cannot answer an edge with or without certificates, so an upgraded edge answers listings with 503 until an upgraded coordinator leads. The operator's guide now says so.
- A host tells another that it may drop the answers that it kept. An old host keeps none, and the sender gives up after ten attempts.

## Cost

One kind of question has two meanings, by the group that it is put to.

## Tests

`WrongShardTest.theDirectoryHasTheRulesOfTheOlderVersion_newNamesAreMovedAndWritten` fails without the fix. The test in that class that silences the directory now drops this question as well, so that it tries what it did before.
The script and its control exit with 0. They need `OLD_TREE`.

A second tester used a host's certificate to claim names at a new store whose directory had only old members. It granted no lease on a name that lived elsewhere, had moved away or had no home, while an old store granted one on a name that lived elsewhere, so the proof is sound where a new store leads. The edited test of a silent directory is as strict as before: it fails if claims are never given up.
