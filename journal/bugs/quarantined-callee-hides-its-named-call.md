# An alarm repeated a named charge after its callee's quarantine

- **Found by** a tester.
- **How it showed:** An alarm's independent callee charged a card by a named call, and then timed out. Another method earned it a quarantine before the retry. Afterwards the card was charged again.
- **Cause:** A callee read the log of its earlier runs only if its code was to run. So the quarantine's refusal said that nothing had changed, and the alarm took new keys.
- **Fix:** An independent callee of saved work reads that log whenever its key has no answer, also if it is quarantined or lacks the method.
- **Cost:** Such a refusal reads one row.
- **Test:** `AlarmsCalleeTest`, and `checks/defects/named/alarm-repeats-a-named-charge-after-its-callees-quarantine.js`.
