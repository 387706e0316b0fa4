# Withdrawn secret stays in force beside a comment

It was found by the tester of the edge.

## How it showed

A short comment kept a withdrawn secret in force, and a long one became a secret.

## Cause

The files had no comments, and a malformed one changed nothing.

## Fix

Comments are skipped. A malformed list keeps only those former entries that it still has, and `status` names it.

## Cost

A secret may not start like a comment. A malformed key set withdraws all its keys.

## Test

`WithdrawalTest`.
