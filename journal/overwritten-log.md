# An overwritten log

## The problem

Writing and syncing the log took 12.2 µs of a request, and [the budget](new-data-path.md) is 6. Each sync of an appended file also had to save its size, and each entry was encoded again for the disk.

**This design missed its budget, and was never released.** It is in `85ed599f0`, and [the node's log](node-log.md) has replaced it.

## The design

| Question | Options | Choice |
|---|---|---|
| Where do blocks to overwrite come from? | Fill every file with zeros first, which writes each byte twice. Or reuse dropped files | A log that has filled a file within the last minute reuses them. Any other grows by zeros, a quarter of its size and at most 256 KiB at a time |
| How is an old record told from a new one? | Its lower index would do, but a user's data could pose as a record | A random generation in each record. The first record shows it, so there is no header whose loss would cost a file |
| How is a torn tail told from damage? | An end block after each write would keep writes from overlapping | The mark of what is committed decides, as before, and now never passes what is synced. In a reused file the end is bad if the generation or the next index shows behind it |
| How are acknowledged blocks spared? | Write the last block to two places in turn, or begin each write at a new one | A new block. A truncation within a block copies the file, unless the disk is full |
| What of the padding? An idle group writes 4 KiB for each renewal | Count it towards the next checkpoint, which shortens the log that a follower may need. Or copy | A file that is mostly padding is copied without it |
| When do dropped entries leave the disk? | | A spare file, and the unwritten rest of a reused one, each last a minute, checked every 30 s. Closing frees both |
| Old files | Convert them, or read them until they are dropped | Read them. A record shows its form. The old form is written until the data folder is marked, and a new file begins then |

Two things are weaker than before. If the node crashed, and every block of the very last write is wholly destroyed, the log looks merely shorter, like an old disk. And a file has blocks without records, in which a bad sector harms nothing but still fails the start until it is mended.

Without direct writes, a start still writes the newest file over itself, for [pages that a failed sync left](log.md).

## One log for a node, or one for each replica

`LogCost`, among the server's tests, drives one node's logs with 7.5 MB a second, which we took for 25,000 requests. Each group takes an entry every 4 ms. A third sync at once, a third within 10 ms, and a third come in bunches.
The shared log is the same code with all entries in one log, so it leaves out what sorting them by group would cost. The appended one is this code writing the old form.

| Busy groups | Appended | Overwritten | One overwritten log for all |
|---|--:|--:|--:|
| 3 | 15.1% of a core (18 µs) | 11.2% (13 µs) | 5.6% (7 µs) |
| 9 | 25.1% (30 µs) | 15.4% (18 µs) | 8.2% (10 µs) |
| 27 | 48.6% (58 µs) | 28.0% (34 µs) | 9.7% (12 µs) |

The µs are for a request over three such nodes. **Each figure is one run of 4 s, on four cores of a machine whose load average was 37 to 65.** The runs were too short for much reuse, so most files grew by zeros. They rank the designs, and say little about the product: its appended log took 12.2 µs, and not 18.

Overwriting saved a quarter to two fifths. We did not measure direct writes, reuse and the saved encoding apart.

We had expected a shared log to gain about 1 µs, as in the prototype. It halved the cost, and at 27 groups cut it to a third, since lazy entries ride with urgent ones.
What was built is still a log for each replica. Salvage, setting a log aside, the copy before a vouch and deleting a replica all work on one group's files, and one bad sector harms one group. But only the shared log comes near the budget.
A middle way was still untried: a node's short journal takes the urgent syncs, and each replica's own files are written lazily from the same entries.

## Cutting the power

Torture's shim now keeps what each unsynced write has replaced, and a loss of power brings back all of it or some sectors. A write with `O_DSYNC` counts as a sync of its own bytes alone. The schedules do the same, but refuse `O_DSYNC`, so they test the path that syncs afterwards.
Tests that damage a log now count only the bytes of its records, with the same distances.

| Planted bug | Under `power-loss`, seed 1 |
|---|---|
| `log-not-synced` | The cluster did not come back, and the run said so. We stopped it before its verdict |
| An acknowledgement once a sync has begun, with four syncs at most | **Not caught.** Answers came in bursts, and the last was more than a sync's 300 ms before the cut |
| `ack-before-sync`: the same without that limit | Caught in one run: 15 acknowledged writes were lost |

So a single cut can miss a bug whose window is open only part of the time. That is our reading of the history, and we did not prove it.

## What a second reading found

The whole suite passed on it, with the old releases' data, but for the planted bug that [the next page](node-log.md#cutting-the-power) explains. Reading found two faults:

- Each overlapping sync reset the one clock by which a log counted as stuck, so a hung disk was noticed late. Each sync now has its own.
- The gate forgets its floor as soon as the log reaches it in memory, so the check that the floor was synced always held. A set-aside log, and the mark of an emptied disk, could go a moment before the entries that replaced them were safe.
