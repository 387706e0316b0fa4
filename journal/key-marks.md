# The smallest mark for an opaque key

## The problem

An idempotency key that is no UUIDv7 carries no time, so the shard must keep a *mark* of it for good in order to refuse a late repeat. The mark held the object's name, the whole key, and
the time under which its result was filed: 59 bytes of a backup for each write with a UUIDv4. The aim was under 20, with at least 96 bits of the key's hash.

## Options

After compression, RocksDB spends about five bytes on a row beyond its key, for its header and its filter. Any value costs three more than its length, because it splits the repeated bytes in two.
The sizes of the options that were not built are estimates from that.

| The mark is 12 bytes of hash, and | Bytes in a table | |
|---|--:|---|
| the time, cut to two to four bytes | 21 to 24 | The simplest, but too large |
| a time that is removed once it has expired | 16 | Every mark is written twice, and something must scan for them |
| nothing, with many marks packed into a row | 13 | Every replica would read before each write |
| **nothing, and the result is searched for** | 16 | This is what we built |

A result is filed under the end of a *period*, a sixteenth of the key window, and the shard keeps a list of its periods. Only a real repeat finds a mark, and it then tries about 17 rows, newest first.
The record says how much earlier it was filed, so it expires in the same millisecond as before.

**The first design would have broken P4.** Some records leave their key free, and a later call replaces them. If the window shrinks between the two, or the object moves, the first can outlive its replacement,
and the search would then call a used key free. So only final outcomes are hashed. All others keep the older form, in which the mark names one result, and a lookup tries the hashed mark first.

Marks are hashed only by log entries of format 2. Those of older releases are not rewritten, and are still found, moved and restored. Backups and moves carry an object's hashes packed together.

## Results

A backup of a real cluster grew by 12 bytes for each of 30,000 writes, where `0af4bc01` grew by 59. For the tables, random UUIDv4s were recorded in one real table and left to expire.
The objects had UUIDs as names. Each figure is from one run.

| Bytes of files for each key | As RocksDB left them | Merged whole |
|---|--:|--:|
| Before: 3 million keys, on 100 objects | 43.3 | 41.1 |
| 3 million keys, on 100 objects | 19.0 | 16.2 |
| 3 million keys, on 30,000 objects | 23.3 | 17.7 |
| Before: one key on each of a million objects | 77.0 | 74.5 |
| One key on each of a million objects | 58.4 | 50.5 |

A row keeps its sequence number until it reaches the oldest file, which is the difference between the columns. So marks that are spread thinly miss the aim until their first whole merge.
An object's first mark also pays for a copy of its name, which moves and backups need in order to tell whose it is.
