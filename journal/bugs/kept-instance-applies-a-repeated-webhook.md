# A kept instance applied a repeated webhook

- **Found by** two testers.
- **How it showed:** A payment of 500 that was sent again with a new signature was saved as 1,000, and its timer ran twice. A Yjs room kept the repeat's edit in its copy.
- **Cause:** `SenderCheck` ran the handler on the repeat in order to roll it back, and the instance outlived that turn. The same runs let a stranger guess headers without a trace, and a second run with other ids closed the sockets of a room that had only refused a stranger.
- **Fix:** A used key never runs code, and the ids of a guessable key follow from the whole request. See [the design](../kept-instances-and-keys.md).
- **Cost:** A repeat with other headers gets its first status without a body. After a restore of the cluster, a retry that is signed afresh may draw other ids.
- **Test:** `KeptInstanceModelTest` and `PublicPathsTest`.
