# Typescript client sends values that json changes

It was found by the tester of the clients.

## How it showed

-0, an array's named members and some private fields were lost. Large integers in results were rounded.

## Cause

The built-in JSON does that silently.

## Fix

-0 and large integers keep their digits, the latter as `bigint`. The others are refused.

## Cost

JavaScript cannot list private fields, so the client still goes by their traces in a class and by its getters. Long fractions are still rounded.

## Test

`values.test.js`.
