# Loading a cluster from many machines

## The problem

The generator checks every answer because it knows each object's whole past. That past lived in one process, for one run. Storing 40 million objects takes minutes of a large cluster, so
it cannot be done for every run. The generator also made its own faults, and so knew when they came. On other people's machines it does not.

All figures below are from virtual machines in five regions, whose network is a tunnel that uses their own cores. Each was measured once.

## Objects that outlive a run

| Way | Why not |
|---|---|
| Generators that stay up and take orders | a second way of commanding machines, and one crash loses the objects |
| Save every ledger | gigabytes, and a run that is broken off leaves them wrong, so that right answers look wrong |
| Save nothing, and believe the first read | writes that were lost between two runs would go unseen |
| **Save a lower bound, and reserve the rest** | chosen |

The books hold each active object's highest seq, and every object's epoch. Before a run begins it enters as used all the ordinals, dormant objects and new names that it could need.
So the books are never wrong, only less exact after a run that was broken off. What we gave up is the order among an earlier run's writes, which that run had checked.

Storing is bound by round trips, not by CPU: creating an object took 380 ms from the best placed region and 650 ms from the worst. With 340 connections a generator made 900 or 520 a second.
So set-up wants more connections than a run, and the farthest region decides when it ends.

## When did the fault come?

A partition that was ordered for a given second came about one second later, and once seven. Probes sent at the planned time would have been acknowledged by the victims, and have shown a recovery in no time.
Sending them again until they fail would add 400,000 writes a second for a region. So each generator watches with one write at a time, and the probes wait for it.

We blamed the servers for the next thing we saw: four seconds of waiting after a region's return. Our schedule had slipped, and sent the clients back before the cut was healed.
The region's nodes were in fact at work again within a second. Clients now also return gently, and leave no call in mid-air.

## Two times that we measured the generator

**Its compiler.** On one core, at 1,333 requests/s, the optimising compiler kept the machine full for 55 s.

| One core | Late at p99 | Warm write, p99 above the floor |
|---|--:|--:|
| Both compilers, from 20 to 60 s; a hundred listeners beside it | 38 ms | 98 ms |
| The quick compiler alone, from 30 to 60 s | 4.9 ms | 59 ms |

The servers differed a little between these runs, and their one-core stores were nearly full. Machines with one or two cores now use the quick compiler alone.

**Its connections.** A region's 4,000 objects seemed to be back only after 10.5 s. Its generator had 300 spare connections for them, and a write took a quarter of a second, so the probes stood in line.
The other regions' generators had as many, and no use for them. Now each opens what it can expect to need. With 5,000 of them, 6,668 objects were back after 5.8 s.

## The rest of the bill

The recorder takes 0.12% of a core on a machine without a node. A one-core generator at 1,333 requests/s is 57% busy, 24 points of it in its own process. We did not make it send in bursts, which
would save wakings: its delay would be part of every wait, and edges would get batches that real clients do not give them.
