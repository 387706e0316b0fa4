# A jurisdiction's declaration expired a half-done call's key

- **Found by** a tester.
- **How it showed:** An order had charged a card and timed out. After a declaration its retry got `key_expired` for good.
- **Cause:** The mark that a purge leaves in the old shard outranked the half-done record that it had handed on. A finished call could get the same answer if its result was handed on between the two shards' answers.
- **Fix:** The mark says whether it has replaced a half-done record, and then gives way to one. A host that meets any mark asks all shards once more.
- **Cost:** The mark says so from format 6 on. A withdrawn key costs a second lookup.
- **Test:** `KeyLookupTest`, and `change/declaration-expires-a-half-done-calls-key` among the defects. The second lookup has no test of its own.
