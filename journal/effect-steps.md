# Effects that keep their progress

## The problem

A deploy that changed another class restarted an agent after nine of its twenty model calls. An effect could save nothing, so its loop had to be cut by hand into one effect for each step.

## What finds a step

| Option | Against |
|---|---|
| One checkpoint that the effect overwrites | The author writes a state machine, and a growing conversation is written again at each step |
| Steps by position, as in a replayed journal | Steps that run side by side have no order, and a deploy that adds a step shifts all later results |
| **Steps by name** | A loop has to number its names. Forgetting that would return the first result for ever, so a name that is used twice fails the run |

## How it is saved

A step is two rows of the object, written by a turn that runs none of its code. The effect hears of that turn only through the output gate, so there is no new protocol, and nothing was modelled.
A replaced owner's run may finish the work of a step, but never gets its result back. So all runs that go on from a step have seen the same result. `EffectStepsTest` checks that under restarts, pauses, moves and deploys.

- A run reads all names once, from small rows of their own. After that a new step needs no turn to learn that it is new.
- The rows are numbered, and the effect's last turn deletes them by their count. Clearing a range would have been shorter, but a hook that calls `deleteObject()` drops its turn's clears.
- A flag in the outbox's head spares effects without steps every read.
- A saved step renews the five attempts and the 30 minutes. Otherwise twenty calls to a model that fails one time in four would seldom finish.

The test kits lose each effect's first owner just before its last step is saved. Losing all steps would never have run the replay, and losing none would have hidden a step that is not idempotent.

## Figures

One run on `dev`, with 30 ms to the nearest region, on three cores of a busy machine. The steps do no work.

| Milliseconds | Java: first run | replay | TypeScript: first run | replay |
|---|--:|--:|--:|--:|
| 20 steps of 100 bytes, in turn | 840 | 3 | 717 | 7 |
| 30 steps of 2 MB, in turn | 1,498 | 60 | 1,969 | 468 |
| 1,000 steps side by side | 171 | 12 | 341 | 234 |
| 10,000 steps side by side | 1,088 | 262 | 2,716 | 3,400 |

## What failed

At first the question whether a step is new waited behind the commit of the step before. TypeScript asks one such question at a time, so 1,000 steps side by side took 33 s. Every test passed; only the timing showed it.

`Work` was at first a member of `Effect`. Every effect inherited that name, which hid an application's own class `Work`. It is now within `Effect.Context`.
