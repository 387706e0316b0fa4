# An object that moved alone kept a transfer's mark, and was forked

A transfer marks each lease that it brings with its id. While that transfer is open, the target hides those objects, and if it is aborted, the target deletes them.
Opening a transfer touches no row, so the mark stays on the lease. That is harmless in one shard, which never takes an id twice.

But an id is the version of the map that ordered the transfer, so transfers in different regions often have the same one. And a single move copied the whole lease, with its mark.

1. One map orders a small transfer in region a, and a large one in region b.
2. The small one ends. One of its objects then moves alone to the target of the large one, which takes the lease for one of its own arrivals.
3. The large transfer is aborted. Its sweep deletes the lease, and with it the forwarding record that the shard had for the name. Had the move ended before that transfer began, it would delete the object itself.

On three real processes, with a kill for the third step, four of seven counters with generated names then read 0 through every edge, after 5 had been acknowledged.

A move's target now clears the mark. A backup already did, and a transfer overwrites it. `MoveDuringArrivalTest` has both orders.

The simulation missed this because it runs one transfer at a time, in one region, and gives each an id of its own. Random transfers and moves on real processes missed it too, since small transfers end together. It was found by reading.
