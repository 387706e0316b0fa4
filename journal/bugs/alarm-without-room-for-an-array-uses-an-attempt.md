# An alarm that found no room for a large array used up an attempt

- **Found by** reading the code, after alarms that never throw were seen in their second attempt. Whether those had this cause is not known.
- **How it shows:** Other turns have taken the host's room for large arrays, and the alarm's `attempt()` rises, against the documents.
- **Cause:** That refusal's outcome was marked as an attempt.
- **Fix:** It is `notRun`, like the host's other refusals.
- **Cost:** Such an alarm is tried every second, and its object's other due alarms wait with it.
- **Left as it is:** A call's timeout, a quarantine and a full outbox still count. An outbox can stay full for long, and holding the alarm back would stop the object's other alarms.
- **Test:** `LargeArraysTest` fails without the fix. `NotRunTest` shows what such an outcome means for an alarm.
