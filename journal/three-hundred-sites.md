# The peak through 300 sites

## The questions

Sites and gateways have run as some dozens of processes on one machine, where packets cost little and every node shares the same cores. That leaves these questions:

1. Do 300 sites carry `peak-cluster`, which is 400,000 requests a second to 40 million objects, with security? The targets are 99.99% success, a p99 of 60 ms above the floor, and 1.5 packets between nodes for a write.
2. What does a room of 50,000 cost the others, now that its events go down the tree?
3. Is everything back within 10 s, with no failure, when a host and then a region freeze?
4. Do gateways beat direct links at this size?

The smallest cluster for that has six sites and their clients on each of 50 machines, 30 gateways, and 40 stores. [Twenty-five stores](where-the-time-goes.md) had no room for a slow machine, let alone a lost region.
