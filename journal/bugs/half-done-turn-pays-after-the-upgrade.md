# A half-done turn pays where 0af4bc01 did not

When calls became atomic, the old tests of retries were changed to demand the atomic outcome. Their old outcomes still matter for a turn that 0af4bc01 has left half done,
but `HalfDoneWorkTest` had recordings of only some of their programs. Recording more of them showed two faults in `EarlierAttempts`.

- A turn's call had timed out, and its `finally` block had read a rate and paid the account that the rate named. The new host renewed the timeout and the read together, and paid a second account.
  It now renews failures first, and keeps the logged reads for that run.
- An alarm had taken a seat and given it back. Before the format was raised, its next attempt was given the seat's old answer, and charged the wallet. The run was then refused, but that call could not be rolled back.
  Such a call is now refused before it is sent.
