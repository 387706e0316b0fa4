# One signed payment pays every invoice

It was found by a tester who followed the documents.

## How it showed

The example of docs/http.md counted one signed payment for any invoice.

## Cause

The signed body named no invoice.

## Fix

It names one, and the handler checks it.

## Cost

None.

## Test

The page's own `InvoiceTest`.
