# Measuring the peers

[`bench/peers`](../bench/peers) runs one counter job on Tenure and on three other systems. A comparison is only worth something if
the others run as well as we can make them, so we tried their settings first. Each figure here is one run of 3 s on four cores of
a busy machine. They chose the settings, and are not the results: those are in [benchmarks-until-0.2.0.md](benchmarks-until-0.2.0.md).

| Writes/s (µs of CPU each) | Clients | Zipf | One name |
|---|---|---|---|
| etcd, JSON gateway | 128 | 11,649 (307) | 12,272 (285) |
| | 512 | 14,010 (271) | 15,067 (251) |
| | 2,048 | 15,592 (247) | 12,943 (301) |
| etcd, gRPC | 256 | 18,935 (186) | 19,903 (175) |
| | 1,024 | 24,288 (154) | 27,560 (133) |
| workerd, 4 processes | 32 | 3,387 (643) | 1,556 (441) |
| | 128 | 3,676 (590) | 1,571 (449) |
| | 512 | 2,844 (800) | 1,377 (573) |
| workerd, 8 processes | 128 | 2,614 (911) | 1,187 (547) |
| workerd, 16 processes | 128 | 3,300 (972) | 1,095 (602) |
| Restate, 3 partitions | 16 | 637 (5,128) | 172 (11,628) |
| | 64 | 728 (4,621) | 167 (11,737) |
| | 256 | 1,035 (3,409) | 151 (13,868) |
| Restate, 6 partitions, 2,000 names | 256 | 575 (6,271) | 170 (12,090) |
| Restate, 24 (its default), 2,000 names | 256 | 489 (7,599) | 182 (10,183) |

- **HTTP alone would have been unfair to etcd.** Its JSON gateway costs it over a third of its rate, so gRPC has a row too.
- **A wrong guess:** workerd left nearly half of its cores idle, and more processes should have filled them. They did, and
  wrote no more.
- Restate runs one call of an object at a time, through its log. Its most popular name probably limits its Zipf job too.
- The client speaks HTTP/1.1 on bare sockets. Each run prints the cores that it used, so that one
  can see that it was not the limit.
- Restate's SDK needs a newer Node.js than Debian's, so one is installed beside it. Its server asks GitHub for the latest version
  as it starts, with telemetry off too, so the script runs in a network namespace where it can.

## The result

At commit 156084f, on an idle machine of another kind. These are the middle ones of three rounds.

| Writes/s (µs of CPU each) | Zipf | One name |
|---|---|---|
| Tenure | 65,122 (56) | 59,285 (35) |
| etcd, gRPC | 50,420 (71) | 55,417 (64) |
| etcd, JSON gateway | 17,424 (219) | 19,603 (195) |
| workerd | 5,368 (399) | 2,434 (293) |
| Restate | 924 (3,291) | 217 (8,181) |

- **etcd over gRPC was twice as fast there** as in the trials above, so the figure that we had set out to beat was far too low.
  Its gateway cost it two thirds of its rate. Only runs on one machine can be compared.
- With one name there is no winner: Tenure's rounds ran from 51,926 to 65,260, and etcd's from 54,004 to 61,129. Tenure used
  little more than two of its four cores for that.
- We did not choose the numbers of clients again for that machine, for any of the systems.

## Rivet 3.0, and newer versions of the others

Rivet 3.0.0, workerd 1.20270101.1 and Restate 1.8.1 all run from their makers' npm packages. We ran each once for 3 s with 200 names, on four cores of an overloaded machine that the client shared. That shows only that they run, and answer rightly.

| Writes/s | Zipf | One name |
|---|--:|--:|
| workerd | 2,304 | 1,181 |
| Restate | 309 | 76 |
| Rivet | 117 | 102 |

Rivet's makers publish 646 writes a second for one actor and one client, so our set-up or that machine probably does it no justice. In another run, beside a test suite on the same cores, its engine reported that its log had no quorum, and the run did not finish in 30 s.
