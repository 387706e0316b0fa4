# An argument that named another variant was silently converted

## How it showed

A tester of the clients called `deposit(Deposit entry)` with `{"@type":"Withdrawal","amount":5}`. Both are variants of one sealed type. The call returned 200 and credited 5.
The same probe found that `" A"` became the constant `A`, that `""` became a null `UUID`, and that the number 5 became a `URI` or a `StringBuilder`.
A sweep of the JDK's types added `" "` for a null number or boolean, `true` for the time zone GMT, and the spaces that a `Path` lost.

## Cause

Where one variant was declared, its reader ignored `@type`. Jackson's readers of enums and of types that are text trim the text, and most take any scalar for its spelling.

## Fix

`VariantNameCheck` refuses a name that is not the class's own. `WholeTextReader` refuses a number or a boolean for a type that is text. It accepts empty or padded text only if the value would be written in just that way.
Both hold for arguments and in the Java client.

Stored values, any `Json`, pending messages and effects, and what objects pass in calls are read as `SavedJson`. There text is read as before, and a name is refused only if another variant has it now. So a class may still be renamed while messages wait.

## Cost

Requests that relied on these conversions get a 400. A Java subscriber whose event type is one variant now ends with an error at an event of another, and should declare the sealed type.
A value that is declared as one variant has its tokens copied once, as one that is declared as the sealed type already had. That was not measured.

The first version of this fix [blocked refunds](renamed-variant-blocks-a-refund.md), [copied too much](nested-variants-exhaust-the-heap.md) and [refused some declared names](declared-names-are-refused.md).

## Tests

`UnconvertedArgumentsTest`, and `checks/defects/argument-of-another-variant-is-accepted.js`.
