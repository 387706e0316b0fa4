# One revocation lets in a revoked node

It was found by the tester of the edge.

## How it showed

Installing one authority's list let in a node that another had revoked.

## Cause

Each reading replaced all revocations, and was dropped if the node's own key was unusable.

## Fix

`Revocations` only adds, does so before the other files are read, and saves its lists in the data folder.

## Cost

A revocation cannot be undone; issue a new certificate.

## Test

`MutualTlsTest`.
