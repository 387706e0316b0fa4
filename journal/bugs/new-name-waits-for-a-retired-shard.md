# After a cluster had shrunk, calls to many new names timed out for good

## How it showed

Ten shards on real processes became three again. Afterwards 31 of 40 new names got no answer at the edge of a region that had retired six of its seven shards, and 21 of 40 in one that had retired one of two.
Existing objects were served, and `status` named no problem. It takes no fault.

## Cause

When the directory does not know a name, the edge has a host try the call. It chose that host from the crew of the name's would-be home. A retired shard stays a home, but has no crew, so the edge retried until the call timed out.

An edge that guesses takes another path, which did follow the share. But it stops guessing once most guesses are wrong, and never guesses if `Tenure-Home` names another region.

## Fix

`RoutedCall.found` follows the share to the shard that has it now. `GrowthWaitsTest` creates names without a guess after shards have retired.
