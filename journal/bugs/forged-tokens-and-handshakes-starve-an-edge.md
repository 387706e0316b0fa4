# Forged tokens and TLS handshakes could keep a loop from its other clients

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. A loop checked a request's token, or answered a handshake, as soon as it read it, and it reads all ready connections before it does anything else.
Thousands of a stranger's connections thus made every pass take seconds. In `CryptoFloodTest` a hundred of them were answered before a known client's request was read.

## Cause

That work needs no credential, costs up to milliseconds, and had no queue of its own. Only the second and later requests of one connection took turns.

## Fix

Handshakes, and tokens that the edge does not remember, wait in their loop's `CryptoQueue`, which runs in slices of 1 to 20 ms. That includes a socket's `auth` frame.
Open connections with known tokens are served between the slices. Addresses take turns, and all connections that have shown a bad token share one turn, [within which their addresses take turns](expired-token-shuts-out-its-connection.md). A connection that closes leaves the queue.

A new client still waits behind the new connections of its own address. Behind a proxy that is everybody's, so there the proxy has to limit them.

## Cost

A request's token is looked up twice. When several handshakes or new tokens come in one pass, all but the first wait for one poll of the loop.

## Tests

`CryptoFloodTest`, whose cases of requests, `auth` frames and handshakes fail without the fix. It has not been run against real processes.
An independent review read the queue for work that is lost or runs on the wrong loop, and found none. It did not run a flood.
