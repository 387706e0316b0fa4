# A far directory costs a new name two commits more

**Found by** a measurement of 0.4.0 beside 02eea3b8, in which the slowest first calls took 560 ms above the floor instead of 380.

**How it showed.** With 150 ms between three regions, a first write took 308 ms above the floor at the median, and 616 at p99. With the five regions of `peak-cluster`, where the directory's word takes 180 ms at most, the p99 was 181. We could not repeat the original measurement, whose set-up we lack, and the `dev` of 02eea3b8 has only three regions.

**Cause.** A look at a new name waits at the shard for the directory's proof, but it gave up after a fixed 300 ms. A proof takes two round trips. The name was then claimed in the log, put off for want of the proof, and claimed again.

**Fix.** The wait follows the cluster's time-outs, and is 600 ms by default. The same load then took 307 ms at the median and 317 at p99, where 02eea3b8 took 471 and 622. Each figure is one run on a busy machine.

**Cost.** While a partition is down, new names of other partitions that share a look with one of its names wait that much longer.

**Test.** `FarDirectoryTest`.
