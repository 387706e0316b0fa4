# The tutorial's auction went to the lowest bid

## How it showed

The tester who acted as a new user found it. After a bid of the largest `long`, a bid of 1 led.

## Cause

The highest bid plus the increment overflowed.

## Fix

`Math.addExact`.

## Cost

None.

## Tests

The tutorial's own `AuctionTest`, which the system tests run.
