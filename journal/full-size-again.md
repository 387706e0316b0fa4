# The full size again: a lost region, and a write's wait

## The questions

[The last cluster](three-hundred-sites.md#the-second-cluster) left two figures far from their limits. A frozen region was back after 15 s where about 3 s is the limit, and a typical write waited 27 ms above its floor where 3 to 5 ms is.
One machine cannot give the verdict on the changes since. It has no 400,000 objects to take over, its packets cost little, and none of its cores is slower than the rest. These questions were written before the run.

| | Question | Must | Aim |
|---|---|---|---|
| 1 | When is a frozen region's last object back, and does any request fail? | 10 s, and none | 6.4 s |
| 2 | How much of that time is the clients' own queue for connections? | | |
| 3 | When is a frozen host's last object back? | 6 s | 4 s |
| 4 | How long does a warm write wait above its floor, at p50 and p99, and in which stages? | 15 and 50 ms | 9 and 25 ms |
| 5 | What is that p99 beside a room of 50,000? | 60 ms | 30 ms |
| 6 | What do clients notice when a gateway freezes alone, and when a site does? Neither has been tried at this size | 10 s, and none fails | about a second |
| 7 | Do the promises hold, seen from outside, during all of these faults? | all | |

Where the median machine's bare echo has a p99 over 10 ms, the limits on p99 rise by the difference, but by 40 ms at most. A run that loses over 1% of its cores to the hypervisor says little about the tail.

## The method

The cluster is the smallest that has carried this load through 300 sites. It has 30 gateways of four cores, 15 hosts with stores of seven, 50 machines of four cores with six sites and their clients each, and two witnesses: 429 cores.
The ten further hosts of the last cluster are left out, since they did not shorten a region's recovery. Regions, distances, security and workload are as before, and all settings are the defaults.

`a618a64b` stores the 40 million objects, and then both versions serve them on the same machines, under the same generators. Each version begins with a restart of all nodes, and with a steady run that warms up for 60 s.
In the runs with faults a host freezes for 20 s, and 20 s later region c for 35 s. Each generator then has up to 11,000 spare connections, as in the last run of the last cluster.

The seven recorders on a machine of sites used to read all its threads at the same moment, every three seconds. They now take turns, for both versions. What that gains was not measured.

The format only rises, so the versions cannot take turns. The later one meets larger tables, and whatever the hypervisor does later in the hour.

## Telling the clients' queue apart

Two million requests waited for a connection in the last run, and we could not say what that did to the 15 s. A generator in the lost region has 40,000 objects to write to, and 11,000 connections for them.

| Way | |
|---|---|
| A connection for each object | A process may open 20,000 files, and a site would have to hold 7,000 of them. It would be another test |
| Send the probes over sockets, or fewer of them | That is milder, and the figure could not be compared with earlier ones |
| Time an object from when its write left the queue | That hides the time for which the cluster kept the connections busy |
| **Keep the score, and give bounds beside it** | Chosen |

Each call now adds up its time in the queue. The report gives the recovery as before, and again without that time. The truth for clients without a queue lies between the two, since an object may have been down while its write stood in line.
It also says how long such writes took once they had a connection. If that is one round trip, the queue was the limit. If it is seconds, the cluster was.

So that a slow failover needs no second run, [the report](../bench/fleet/README.md#reading-the-report) follows each fault second by second, and says why each request failed. It takes the leaders from the stores' logs.
We did not ask for the cluster's status each second, since a node that hears from no coordinator then asks all the others.

## The answers

The run has not been made yet.
