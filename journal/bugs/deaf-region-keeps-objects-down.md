# A region that sends but does not hear gives up its objects sooner

The check from outside found it, in a kind of cut that the authors had excepted from the 10 s.

## How it showed

In `checks/outside/run.js --faults half-isolate:122`, home could send to the other regions but heard nothing from them. Its objects took no write for 9 to 11 s.

## Cause

Four waits came one after another, and the calls that had piled up meanwhile then had to be served.

1. The leader waited 3 s for a quorum before it stepped down.
2. Its followers had heard it until then, and so only now began their time-out of a second.
3. It then asked for pre-votes itself. The followers granted them and held back, though it could not hear them. That also spoiled their order, so the far replica often won, and handed over 2 s later.
4. Its host kept asking who leads, so the next leader took it for alive, and gave it another second to renew its tenancy.

## Fix

- A leader that hears no quorum tells its followers that it has resigned. They stand in order of rank after a quarter of their time-out. Appends of that term no longer put them off, nor do its pre-votes for the next.
- A host says when a replica has not answered it for an election's time-out, and that replica then gives it no grace.

Torture now demands the 10 s in its one-way cuts.

The first 3 s stay. They are what keeps [a loaded leader](leaders-step-down-under-load.md) from deposing itself.

## Cost

A leader that resigns by mistake is now followed by the next in rank, and gets the lead back 2 s later. It used to win the election itself.
A probe and `WhoLeads` each have a new field. An older build ignores it, and waits as before.

## Tests

`ElectionTest.leaderCanSendButNotReceive_theOthersElectWithoutWaitingForItsSilence` fails without the notice, and `DeafRegionTest`, a deterministic simulation, fails without the rule on grace. `ElectionTimerTest` has the order of the turns. `ElectionTest.resignedLeaderKeepsAskingForPreVotes_itsFollowerDoesNotHoldBack` fails if the pre-votes are heeded.

With `--rate 60 --objects 300 --warm 40`, the longest wait during that fault is now 6.4 s. In three runs the new leaders were elected 3.9 to 4.3 s after the cut, all in the near region. Before, that took 4.4 to 6.7 s.
At `--rate 400` on four busy cores the check still fails, both before and after the fix. Writes there wait up to 18 s in the warm-up, with no fault at all, so those runs do not show a margin. The lighter run had such waits in its warm-up too.
Torture with seed 1 and four `one-way` cuts kept every promise, with a longest wait of 7.1 s.

An independent review found no wait that safety rests on among those that were shortened, since a tenancy still lasts its full length from its last renewal. It found that [a sound host could call itself deaf](sound-host-says-that-it-is-deaf.md).
