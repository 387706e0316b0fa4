# What the second fixes have left

A tester tried the fixes of the fixes. These five finds have since been mended, and each has a script in `checks/defects/second-fixes`.

| Script | How it shows | Cause |
|---|---|---|
| `forgery-that-reads-independently-blocks-a-half-done-webhook` | The handler reads its secret by an independent call. A forgery under a half-done webhook's key then uses that key up, and sees the turn's ids | Such an attempt counted as one that may have changed others. [The fix](forgery-that-reads-independently.md) |
| `edited-import-still-drops-java-members` | An edited Java value loses a member with `@JsonProperty(access = READ_ONLY)`, and all with `@JsonIgnore` if Jackson cannot read one of them | The value is read by Jackson's rules, which are not those of storage. [The fix](edited-import-reads-java-by-other-rules.md) |
| `edited-import-refuses-a-combination-of-flags` | An edited line is refused if another member is a combination of an enum's flags | The import does not heed that note of the writer |
| `erase-leaves-idempotency-keys-in-the-archive` | After `erase`, the archive has the opaque keys of turns that made an independent call, as text | `Scrub.ofEarlierLives` passes over the purge's deletions of rows, whose keys spell them out. [The fix](erase-leaves-idempotency-keys.md) |
| `paced-flood-of-small-writes-stops-a-larger-one` | While a shard is slowed for its archive, a flood of small writes keeps a write of 200 KB waiting | Small writes use up the allowance of the large ones too. [The fix](paced-flood-stops-a-larger-write.md) |

The last comes from slowing writes for the archive. That stays, since the history otherwise had a gap.

One lead is open, and has no script: a module's `setTimeout` that sets itself again fails unrelated calls of a kept type. Two others were mended with the imports. An edited `string | Buffer` became base64 text, and `WholeReading.readStored` also filled members with `@JsonIgnore` in the results of calls.
