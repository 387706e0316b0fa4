# Long redirect takes every edge out of nginx

It was found by the tester of the edge.

## How it showed

A response with 4 KiB of headers became 502, and then all others did.

## Cause

nginx's buffer was too small, and it blamed the edge.

## Fix

The buffer has 64 KiB. The configuration also refuses admin paths as they were sent, and never sends a `PUT` or `DELETE` twice.

## Cost

More memory in nginx for each request.

## Test

`nginx.test.js`.
