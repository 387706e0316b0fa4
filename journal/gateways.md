# Gateways

## The problem

A site has 1,333 requests a second and talks to every host, so hardly two of its calls share a packet. An owner sends each event to every site. And a site has hints for few names, so a call to a far object first pays a round trip to the nearest region.

## The options

| Option | For | Against |
|---|---|---|
| The gateway routes, and its rooms have sites' rooms as members. This was [the plan](sites.md#gateways) | hints are shared, and a new name's three round trips stay within the region | `applied: "no"`, edges' keys and deadlines have to cross two hops. Sockets' calls are numbered twice. Socket ids name their lane, so direct messages, closes and presence each need a mapping that survives a change of gateway |
| The gateway routes plain calls, and only forwards subscriptions | the same, with simple rooms | two mechanisms, each with its own failures |
| The gateway only forwards | every promise stays between site and host, where it is tested already. Raw sockets needed no change | a wrong guess goes back to the site |
| **The gateway forwards, and passes a wrong guess on** | that, and the one saving of routing that shows at p99 | a new name still takes three round trips from the site |

Only the last was built. By `peak`'s shares, about 3% of a site's calls are to far objects for which it has no hint, and 0.5% are to new names.

A host could also have kept a table of each site's present gateway. But a frozen gateway that wakes would then draw a site's events back to itself, unless ways were numbered. With the gateway in the address there is no table.
