# The flag for a balancer waived every check

It was found by reading the manual.

## How it showed

The manual prescribed `--insecure` where a load balancer ends TLS. Such a node then also started without node certificates, admin tokens or clients' tokens.

## Cause

One flag stood for all checks of exposed ports.

## Fix

`--https-at-balancer` waives only `--https-dir`. `--insecure` keeps its meaning, so no node stops starting.

## Test

`SecureLinksTest.aBalancerEndsTls_onlyHttpsIsWaived`.
