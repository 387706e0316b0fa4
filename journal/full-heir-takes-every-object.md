# An heir that was short of cores took every lost object

## How it showed

In `checks/defects/full-heir-takes-every-object.js` a region freezes with 30,000 objects. All went to a standby with a sixth of a core, while the next standby was idle. The last was back after 11 to 19 s.

## Cause

Edges went on to the next host only if the first was down. A full host could only answer 429, and the retry came back to it.

## Fix

A loop that is over 100 ms behind, with 500 calls or more, [declines claims](restarted-host-is-chosen-too-early.md). So does one that has no memory for another object.
It also gives up the shares that it has inherited, and takes none. The next host would otherwise have to ask for each, through the full host's mailbox.
If all hosts decline, the edge prefers those that are least behind.

## Cost

A short overload places some objects in another region, from where they return some seconds later. A flood of new names now spills over to the standbys.

## Tests

`ClaimPolicyTest`, and `InheritanceTest` for the shares.

## What is open

The script still fails.
