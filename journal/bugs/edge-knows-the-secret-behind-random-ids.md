# Edge knows the secret behind random ids

The journal admitted it.

## How it showed

Every node's map had `id_secret`, and so had the overview that any node may ask for. Whoever had an edge's disk or certificate could work out objects' random ids.

## Cause

All nodes shared one encoding of the map, and one chain of changes to it.

## Fix

A node says in each request whether it needs the secret, and an edge's certificate may not say so. Other askers get a map without it, and changes between such maps. Going by the roles in the map would have given a joining host a map without the secret. Sending edges whole maps would have cost far more traffic than changes. A backup through an edge, which works only without certificates, asks the coordinator.

## Cost

It holds from format 4 on. A node that passes the map to edges works out each change a second time. The secret of an upgraded cluster stays the same, so whoever has read it earlier still knows it.

## Test

`MapCopyTest` and `MessageRulesTest`.
