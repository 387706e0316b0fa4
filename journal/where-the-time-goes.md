# Where the time goes

## The questions

One machine of 32 cores carries a quarter of `peak-cluster`, and has no network between its nodes. So it cannot answer these:

1. Does the new data path carry 400,000 requests a second to 40 million objects on 224 cores, with 30 edges and security? Where does the time of each phase go, and that of the slowest requests?
2. At what rate does the same cluster break, and what breaks first once the edges' network is not the limit?
3. What do callers see when a host, and then a region, freezes under that load?

The smallest cluster that answers the first has 220 cores of servers, and 200 of generators. The other two need 30 more edges, which are added only for them.
