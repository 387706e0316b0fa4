# Keys that the first format left

## The problem

Two retries could apply again, each shown by a test that was expected to fail:

- Format 1 stored a key as it was sent, in quotes or capitals, and the retry had another spelling.
- d105f5d5 stored only a hash of a key and its token's subject, and the retry had no token.

Both had been left open because a hash cannot be rewritten, and because looking up every spelling would cost every keyed call up to eight lookups, for good.

## The options

| Option | Outcome |
|---|---|
| Rewrite the keys during the upgrade | It fails for hashes, and the pause would grow with the tables |
| Look up all spellings for every call | A new UUIDv7 would need a lookup on any object that has ever had an opaque key, since a quoted UUIDv7 is opaque |
| Refuse a call without a token only while the old results are kept | The mark of an opaque key stays for good, and so does the promise |
| Survey each old object once | Chosen |

## The design

Format 1 spelled out the mark of every opaque key. Later formats do so only for a record that may be replaced. So before an old object's first keyed call, its host has the shard scan those marks, and learns whether any is in an unusual spelling or looks like a caller's hash.
Nearly always none is. Once the object's old UUIDv7 keys have expired too, its next commit sets a flag in its lease, and nothing is asked again. A new object's first commit sets that flag.

| The object has | A call |
|---|---|
| unusual spellings or hashes | is also looked up in its other spellings, and refused if one was used |
| hashes | is refused if it has an opaque key and no token |
| UUIDv7 keys of the call's time or later | is also looked up in capitals. If it has no token, and the cluster has come straight from format 1, it is refused if an equal call has a key of the same millisecond |

The first plan was to scan with `Table.scan`. That does not see rows outside a series while they are in the write buffer, where a replayed log leaves them. So the scan uses a snapshot, which the questions of 20 ms share.

## What it costs

Some refused calls are new, since a hash does not say whose it is:

- Opaque keys without a token are refused for good on an object that took opaque keys with tokens in format 1. The same goes for an object whose old keys merely look like hashes: 43 characters of base64url that format 1 stored, or that a later format left with an expired record that was never replaced. The error says to use a UUIDv7.
- In a cluster that comes straight from format 1, a call without a token that was in flight at the stop is refused if an equal call to the same object got a key in the same millisecond. A record of d105f5d5 looks like any other, so this rule is kept from clusters of later formats.

## What is left

- A UUID that format 1 stored in mixed case is found only in that spelling. With a token there are up to 2^32 hashes to try.
- A UUIDv7 that d105f5d5 took with a token is missed if, within one key window, the cluster passes through a release of formats 2 to 4 and the retry loses its token.
