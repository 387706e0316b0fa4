# Debugging and repairing one object

## The problem

To see an issue's old title, a trial user restored a whole backup into a second cluster, whose alarms then called an outside service again. Reaching one key in the state view took 2,160 pages.
A printed line named no object, and an object that kept a core busy with eight calls a second was not among the hottest.

## Restoring one object

| Design | Why not, or why |
|---|---|
| One commit | A commit holds 16 MiB, and a tracker's object is larger |
| Import rows at the shard, as a move does | It passes the fence by, and would need its own rules for leases, moves, transfers and prepared calls |
| Delete, lock, and let the command write piece by piece | A command that dies leaves the object without either state |
| **Store the pieces aside, then let the host copy them** | Chosen. Every step is an ordinary commit, so stores know nothing of it. It writes the state twice |

Only the last was built. We did not model it in Spin, since all its steps are commits of one object in one order. `ObjectRestoreTest` crashes hosts between them in the simulation, and repeats every request late.

**Sockets.** A deletion does not reset a socket that has every event. We first meant to give edges a new kind of notice, but a socket that is away during the restore needs it too. So the restore emits one event and deletes it unseen.
Every socket then lacks an event that is no longer kept, which edges already answer with a `reset`.

**Alarms have no safe default.** Ringing a passed alarm again can charge twice, and dropping it stops a game's tick for good. So the command asks, and only if there is such an alarm.

**Yjs rooms are refused.** An editor keeps its own copy, and a deletion of text has no author by which a room could tell it from before the backup.

## Holding a copy's work

The hold is a field of the map, so every host has it before it has any object. It holds new work too, since a call that is made only to look might set an alarm.
It began as a flag that was off, and [is now the default](bugs/restored-copy-repeats-payments.md).

## Logs

An application brings its own logging library, so the one place that all lines pass is standard output and error. A turn notes its object and method in a thread-local, and costs nothing more unless it prints.
Lines stay in their host's memory. Putting them in the shard would have made a read-only turn write, and lost exactly the lines of the turns that fail.

## Rankings

Time is sampled by time and not by calls, so a turn of 100 ms is always counted. For sizes, a count in each lease would need every write to read the row that it replaces.
`LargeObjects` instead halves ranges of RocksDB's own estimates, and reads ten rows.
