# What the fixes since 0.3.0 cost

`./tenure bench peak` ran on ac941e04 and on 2dc82b1b in turn, three times each, on a machine with 32 cores that ran nothing else:

    taskset -c 24-31 ./tenure bench peak --duration 15s --set objects.named=500000 --set objects.filled=100000 \
      --set share.dormant=0 --dev "--rtt 30,80,150" --dev-cores 0-23

Every run carried about 100,000 requests a second, with no failure and no wrong answer. The generator ran late in five of the six.

| | ac941e04 | 2dc82b1b |
|---|---|---|
| Server CPU per request, µs | 159, 158, 159 | 160, 161, 158 |
| Warm write above the floor, p99, ms | 40, 23, 18 | 35, 40, 24 |
| Cold write above the floor, p50, ms | 77, 75, 74 | 121, 120, 120 |
| Cold write above the floor, p99, ms | 153, 134, 135 | 294, 283, 279 |

The cold writes here are first writes of new names. Their shard now [asks the directory before it grants a lease](bugs/aborted-transfer-leaves-a-second-copy.md), which is the likely cause, but the fixes were not measured one by one.
The further commits in calls between objects were not measured.

## With holds and the node's budget

The same command ran on ac941e04 and on d309dddc. No request failed. The machine's cores were partly taken from outside in the first three runs, most of all in the first.

| | ac941e04 | d309dddc |
|---|---|---|
| Server CPU per request, µs | 155, 165, 151 | 154, 150, 161 |
| Warm write above the floor, p99, ms | 8,225, 244, 42 | 298, 18, 38 |
| Cold write above the floor, p99, ms | 8,577, 448, 143 | 570, 277, 306 |

## With the witness and the saved clock

The same command ran on ac941e04 and on 676636ca, in turn. No progress report showed a failed or retried request. Which fix takes the further CPU was not measured. Every turn now writes to [its host's will](holding-back.md).

| | ac941e04 | 676636ca |
|---|---|---|
| Server CPU per request, µs | 159, 160, 163 | 167, 171, 164 |
| Warm write above the floor, p99, ms | 36, 22, 28 | 31, 33, 32 |
| Cold write above the floor, p99, ms | 144, 135, 140 | 288, 291, 296 |
| The whole run with its set-up, s | 86, 76, 77 | 86, 87, 87 |

## At the end of the fixes

The same command ran on ac941e04 and on 17894726, in turn. No request failed. [A loss at peak](bugs/region-lost-at-peak-comes-back-late.md#on-a-machine-with-steady-cores) has its own table.

| | ac941e04 | 17894726 |
|---|---|---|
| Server CPU per request, µs | 158, 153, 155 | 160, 156, 159 |
| Warm write above the floor, p99, ms | 23, 18, 26 | 31, 21, 22 |
| Cold write above the floor, p99, ms | 136, 132, 137 | 288, 280, 280 |
