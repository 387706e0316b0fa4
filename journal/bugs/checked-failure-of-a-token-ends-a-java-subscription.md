# A checked exception from the token's supplier ended a subscription

Found by the tester of the clients and connectors.

## How it showed

The Java client's supplier of tokens threw one `IOException`, as one in Kotlin may, and the subscription ended for good.

## Cause

Calls and subscriptions caught only `RuntimeException` there.

## Fix

They catch every exception.

## Cost

None.

## Tests

`CallsTest`, and the script of this name.
