# The TypeScript order example charged twice

The tester who followed the documents as a user found it.

## How it showed

A second `checkOut` started a second charge. The tutorial's auction could be opened again.

## Cause

Neither looked at its state.

## Fix

Both reject the repeat.

## Cost

None.

## Tests

`checks/defects/user/typescript-order-example-charges-twice.js`. No test opens the auction twice.
