# Homes that follow their callers

## The problem

An object lived where its first writer happened to be. If its users were elsewhere, each of their calls paid a further round trip of 30 to 150 ms, which is more than any tuning saves.

## Who counts, who decides, and where the permission is

Only an object's host sees all its calls, so the host counts. It uses the calls that `HotObjects` samples already, so most calls of a busy host cost nothing more. Each loop watches at most 8,192 objects.
Certificates let only edges ask for moves, so the host sends an `Invitation` to an edge that has just called, and that edge asks for an ordinary single move.

Whether a home was asked for is known only to the edge that creates it. The first commit cannot say so, since another client's call may make it. So it is one more byte in the directory row, or one bit in a generated name.
Rows and names of earlier releases lack both, and therefore stay. From the first request for a move on, the lease says it. A request counts only if the lease's count of moves is unchanged, so no automatic move can undo an operator's.

A lost region's users fail over to other edges, and look just like users who have moved. Only the coordinator can tell the difference, so it marks the map while any region's edges are silent, and for five minutes more.

## Two policies

- **Streaks** (`RemoteCallers`): one region makes three quarters of the calls in each of five windows of 3 s, and leads by 20 calls.
- **Credit** (`CreditPolicy` in commit 3fcec683): each remote call adds one and each local call takes one away, down to 0, and the object moves at 20. This is the usual answer to "rent or buy". It evicts the object that was called least recently.

`RemoteCallersTest` ran both on the same seeded calls, with two regions, instant moves and no back-off. These are counts from a model of the calls, not times from a cluster.

| Calls | Streaks: moves | calls that were remote | Credit: moves | calls that were remote |
|---|--:|--:|--:|--:|
| 100 objects at 5 a second, 95% from the other region, for 10 minutes | 100 | 7.3% | 100 | 5.6% |
| The same, split evenly, for an hour | 0 | 50.0% | 4,234 | 50.0% |
| A million objects from one region, called 5,000 times a second by Zipf's law, every other one from afar, for 10 minutes | 2,250 | 22.1% | 803 | 24.3% |

Credit follows a real shift about 11 s sooner. But with split callers it is a random walk, which reaches any threshold in time, and its 4,234 moves gained nothing. With a million objects, the rarely called ones kept evicting the moderately busy.
Streaks were chosen. Callers who take long turns would still move an object at each turn, so each recent move doubles the streak that the next one needs.

## What it leaves out

The cost of a move is taken to be its pause, whatever the object's size, since the copy runs while the object serves. An object that is called once a minute never moves, and the table above shows what that costs with a long tail: a fifth of all calls stay remote.
