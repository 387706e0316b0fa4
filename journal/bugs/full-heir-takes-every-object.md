# An heir that was short of cores took every lost object

It was found by the review of d105f5d5 that made the list of known bugs.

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

`ClaimPolicyTest`, and `InheritanceTest` for the shares. A case of each fails if hosts never decline.

## What is open

[Heirs are now weighted by their room](../heirs-by-room.md), with which the script passed once and failed once. What follows was measured before that.

The script still fails. In four runs, three of them with added measurements, the idle standby took part of the objects (about half, where that was counted), but the last was back only after 16 to 18 s.
So this has not yet made that failover faster. The measurements show where the time goes:

- The first 7,000 calls reach the heir while the shard has no leader. It is not behind then, so it takes them all, and works on them until 5 to 8 s after the loss.
- Whenever it has caught up it is given claims again, several thousand a second, and falls behind again. Those claims also have to contest the shares of the other standby.
- Each first write at that standby takes four trips of 150 ms. With the script's 4,000 connections, the remaining objects would need over 4 s even there.

Bringing a host back gradually, giving its shares up, and preferring the host that is least behind were each tried for this, and kept. Not tried: a limit on the claims that a loop
may have open, which would also send a strong heir's objects far away, and a slower return for a host that has been full twice.

An independent review ran the script with the round's other fixes merged: the last object was back after 13.6 s. With a host passed over for as long as its lag, it was 12.9 s. That is one run each, so the difference may be chance.
In both, fewer than 5,000 writes of the steady load on lost objects had been acknowledged after 6 s. Calls that the heir has once taken cannot go elsewhere, and they hold the script's connections meanwhile.

It was read once more for a small fix, and none was built. The first 7,000 calls alone keep the heir busy for 5 to 8 s, and it takes them before it has any measure of its own speed.
Handing calls back after their objects have been claimed would cost the heir a release for each, which is much of the work that it lacks the time for.

With weights, the far heir now gets over nine tenths of the objects, and nobody declines. [The window of claims](region-lost-at-peak-comes-back-late.md#causes-and-fixes) then held it back, and the script took 14.2 s.
With that mended it took 10.6, 10.8 and 8.0 s on a busy machine. Next to no claim waits at the heir. Its first answers come after about 3.5 s, and the script's 4,000 connections then need seven or eight writes each, of 0.6 to 1 s.
