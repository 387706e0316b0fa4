# The alert on expiry overlooked an intermediate certificate

Found by the tester of the operator's tools.

## How it showed

An intermediate in `tls.crt` expired, and all links closed, while the metric promised 365 days. The log blamed the node's own certificate.

## Cause

The metric took the first certificate's date, and peers took the chain's earliest.

## Fix

Both take the earliest, and the log names the certificate that has expired.

## Cost

An HTTPS chain with an expired certificate that clients can do without now sets off the alert.

## Tests

`ChainExpiryTest`, and the script of this name.
