# Restored cluster runs a stranger's deployment

The journal admitted it.

## How it showed

In a test, a host of a restored cluster took up a deployment that the same key had signed for another cluster. The registry's host could pass one on.

## Cause

A restored cluster has to run the deployment of the one that was backed up, and did not know that one's id. So hosts accepted any.

## Fix

Backups and maps list the clusters from which they stem, and a host accepts only those.

## Cost

The check stays off where the list is unknown, which is after any restore by 0.3.0 or earlier.

## Test

`CodeFollowerTest` and `ManifestTest`.
