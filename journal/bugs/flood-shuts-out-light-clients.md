# A flood shut out its object's light clients

**Found by** [the benchmark `hot-flood`](../overload.md#light-clients-of-a-flooded-object). 0.4.0 has it.

**How it showed.** At five times an object's capacity, 25 to 55% of its light clients' calls succeeded. It had once been 96%.

**The cause.** The hogs passed for light. The generator takes its 6,000 connections in turn, although we had believed that it does not, so each rests for seconds between two writes.
At first a wait for admission counted as busy time, which outweighed that rest. b86e43d8 counted it as idle, so that a flood's victims would not pass for a part of it. A slower object means a lower rate and longer rests, which is why it fared worse.

**The fix.** `Client` also counts how a connection takes its refusals. One that mostly calls again within half of the `Retry-After` is heavy, until it has not done so for a minute.

**What failed.** We first required two hasty calls in a row, and light clients got 42 to 54% in the test. A hog that has been refused once has a line of its own, is served there, and so is never found out.
One hasty call must therefore count, and each patient one takes one back, so that a light client that was hasty by chance does not stay heavy.

**What is left.** A flood's connections count as light until each has been refused once, which takes some seconds. A crowd that heeds `Retry-After` and rests its connections cannot be told from light clients, and gets the same share.
A connection that carries several calls a second counts as heavy from its first refusal, and not from its third.

**The test.** `LightClientsTest` gave 0 to 37% before, and gives 99 to 100%. `hot-flood` with calls of 2 ms on four cores gave these figures, each from one run.

| | Light clients over HTTP; over sockets, % | Hogs, % | Goodput, % |
|---|--:|--:|--:|
| Before, for 25 s | 25; 27 | 15 | 71 |
| After, for 25 s | 85; 82 | 17 | 79 |
