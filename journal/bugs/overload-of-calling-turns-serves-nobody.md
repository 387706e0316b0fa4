# An overload of calling turns serves nobody

A tester found it. It is open.

## How it showed

A method reads 40 objects of 1 KB on its own host. 150 clients get about 95 answers a second. With 3,000, no call succeeded in 30 s and none got 429, in two of two runs.

## Cause

By reading, each caller's queue has one call, and its turn waits without a thread. So neither `Backlog` nor `HostAdmission` reports any pressure to the edge. Nothing limits the turns that wait for calls, and callees serve reads in the order of their arrival. Every turn gets a part of the way, and loses its work at its deadline.

## What was tried

A loop limited the open turns of a method once they had run out of time although their calls were being answered. The limit was as many as the method had lately finished in 5 s. Each turn that finished raised it, and it ended once it had refused nothing for 10 s. A turn that had spent most of its time on one call set no limit, and called turns were never limited.

A first version kept at least 32 places, and raised the limit for turns of any length. In the simulation it fell back into time-outs every 45 s, and served 60% of the capacity. The last version served over two thirds, after ten seconds of time-outs.

## Why it was undone

Testers showed five times that it refused sound loads. Four of their scripts are in `checks/defects/limits`:

| Script | What the limit took for overload |
| --- | --- |
| `one-turn-that-times-out-throttles-its-method-for-all`, `one-request-that-times-out-gets-other-clients-429` | One turn with too many calls. After that it took 32 time-outs to set a limit. |
| `crowd-that-retries-one-callee-refuses-its-method-for-all` | A crowd that tried one busy callee several times in each turn. |
| `one-failover-leaves-a-method-refused-for-good` | One failover. Called turns then filled the places, and each refusal of a client renewed the limit. |

A time-out does not say whether this host, a callee or the network was slow, so each case needed an exception of its own. An idle host that refuses a method for good is worse than an overloaded one that times out.

## What is left to try

The next rule should go by a delay that is measured where calls queue. Callees could also serve the oldest transaction's reads first, which needs no refusal. Neither has been tried. Until then, `--max-rate-per-caller` keeps a caller's load within the capacity.

## Tests

`CallingOverloadTest.tooManyShareACallee_theExcessIsRefused_andTheRestSucceed_expectedToFail` and `checks/defects/limits/overload-of-calling-turns-serves-nobody.js` show the bug. That class also checks that sound loads are not refused.
