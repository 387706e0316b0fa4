# A cluster that 0.3.0 had restored took another cluster's deployment

The journal admitted it.

## How it showed

Whoever had a host's key could write a deployment into the registry that the same deploy key had signed for another cluster, such as staging. Every host then ran it.

## Cause

A restored cluster runs the deployment of an ancestor. 0.3.0 did not note the ancestors, so its restored clusters accepted any.

## Fix

While the map has no ancestor, hosts report which cluster their code was signed for. From format 6 on, `Ancestry` puts the most common answer into the map, once. Hosts then refuse all others.

## Cost

None. The code that runs at the upgrade is trusted, since nothing else says where the cluster came from.

## Tests

`AncestryTest` and `CodeFollowerTest`.
