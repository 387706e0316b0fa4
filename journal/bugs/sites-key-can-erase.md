# A site's key could erase, and a host's could declare a jurisdiction

It was found by reading `MessageRules`.

## How it showed

A node that was started with a site's certificate and an admin token of its own erased objects with their history. One with a host's certificate declared jurisdictions, and drained or removed nodes.

## Cause

Only the node that got the HTTP request checked the token.

## Fix

`AdminRules` names the messages that only an operator causes. An edge or a host may send them only with [a warrant](../warrants.md), which shows that it has one of the coordinators' tokens.

## Cost

One Ed25519 signature for each connection of an edge or a host. Their admin paths now need a token that the coordinators have too.

## Tests

`CredentialTableTest`, `WarrantsTest`, `AdminAuthorityTest`, and `checks/defects/operator/stolen-key-acts-as-an-operator.js`.
