# The old version's MBeans stayed unregistered after a rollback

The manual admitted it.

## How it showed

A rollout's candidate used JMX, and was rolled back. The base went on running, but had no MBeans until its host restarted.

## Cause

A version removes older versions' MBeans, whose names it needs. Nothing kept them, and the JDK's server never gives a registered object back.

## Fix

Woven code registers its MBeans through `SharedMBeans`, which keeps them. Displaced ones are registered again once no newer version that uses JMX is left.
That also tells whose a bean is if it is wrapped in the JDK's `StandardMBean`. Such a bean used to stay, and the next version failed to register its own.

## Cost

They come back 25 s after the rollback, when the candidate's entries are removed. One that was registered by reflection does not come back.

## Test

`LibrariesTest.candidatesAreRolledBack_theBasesMBeanComesBackAfterTheLast`.
