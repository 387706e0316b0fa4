# A refill could fill the other stores' disks

A tester of the system's limits found it.

- **How it showed.** An emptied store was refilled beside 80 to 145 MB/s of writes. With 1.2 GB of live data, each other store then had 8 to 9 GB on disk. The manual asked only for half of the disk to be free.
- **Cause, by reading.** For a follower that is catching up, a leader keeps log of up to four times the table's size, and the checkpoint's files. That bound took no account of the disk, whose filling would stop one of the two sound replicas.
- **Fix.** A log is kept for others only while it is smaller than the disk's free space, which the applier reads every 4 MiB. The manual says how much a refill can take.
- **Cost.** On a disk that is too small, a refill under heavy writes starts again, and may not finish until they slow down.
- **Test.** `LogRetentionTest` checks the rule. No test fills a real disk during a refill.
