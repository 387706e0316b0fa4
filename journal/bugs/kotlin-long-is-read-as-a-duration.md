# A stored Long was read as a Duration

- **Found by** the tester of the clients and connectors. That script was not kept, so the case was made again from its description.
- **How it showed:** A property of 5000 became 2.5 microseconds once its type was `kotlin.time.Duration`. The other direction and unsigned types were misread too.
- **Cause:** Kotlin keeps both in a `long` field, and the stored value said nothing more.
- **Fix:** The value's notes name what each such number stands for, and a reader refuses another meaning. Earlier releases pass over those notes, so this needs no new format. A new tag would have needed one.
- **Cost:** Two or three bytes for a record or class with a number, about ten for each Duration, and a second pass to find the notes. At first only Kotlin classes wrote the note, so a class that was ported from Java was still misread.
- **Older values:** A number that 0.3.0 stored has no note. Its `Long` of 5000 and its `Duration` of 2.5 microseconds are the same bytes, so it was taken as declared at first. Now it is refused as a Duration until a migration's old type says what it is.
- **Test:** `KotlinAndLombokTest.storedNumberWouldChangeItsMeaning_itIsRefused` and `javaClassHasStoredANumber_itIsRefusedAsADuration`
