# One window

## The problem

Four limits adapted to a delay, and each had a law of its own, with its own bounds and its own arithmetic.

| Limit | Its law was | Now its load is | Its round is |
|---|---|---|---|
| Commits, appends, checkpoints' pieces and claims | LEDBAT's, for each answer | an answer's delay over its target | a window of answers |
| An edge's admission | doublings in a second, by the pressure | the pressure | a second |
| Wake-ups and messages | that of TCP Vegas, for each round | a round's queueing, damped | two windows of answers |
| Handovers | slow start | 0.7 while the receiver keeps up, and otherwise 2 | a second |

## The design

`Window` divides its size by the load in each round, and at most halves or quadruples it. The users keep only what is theirs: how they learn the load. `ConcurrencyLimit` is gone, and `BackgroundWindow` and `HandoverPace` hold a `Window` each.

It saves hardly any lines, since most of each class was about its signal. Handovers behave exactly as before. The floods in [the page on overload](overload.md#no-overdue-call-runs) ran on it, but it was not timed by itself.

## What failed

- **Background work swung** when its load was the queueing itself, or the mean of that and 1. Once a path is full, a tenth more of window adds half of the allowed queueing, so the step has to be damped. `BackgroundWindowTest` showed both.
- **Compounding each answer** shrank a window by more than half in one round trip, in `ClaimQueueTest`. An answer now moves it in proportion to its size.
