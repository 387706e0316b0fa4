# A jurisdiction holds with restored objects outside

A tester found it.

## How it showed

A jurisdiction was declared between two runs of a restore. It was said to hold, and all its objects lay outside.

## Cause

The first run had fixed the plan, and the shards looked for objects to bring in while their tables were still empty. Had they found any, the second run would have overwritten the leases of their moves.

## Fix

The coordinator refuses a declaration from the beginning of a restore until its end, so no move runs beside one. The command makes its plan only after it has read the backup, and refuses a plan that lacks a jurisdiction.

## Cost

Such a declaration has to be made again after the restore.

## Test

`JurisdictionPlansTest`.
