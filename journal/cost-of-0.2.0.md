# What the changes of 0.2.0 cost `peak`

The turn was rebuilt, log entries gained a stamp, values gained notes, and sockets gained pings. None of that was meant to change the speed of a plain write.
This compares b9df8e5f with 0af4bc01, three runs each in turn, on a virtual machine with 32 EPYC cores:

```sh
taskset -c 24-31 ./tenure bench peak --warm-up 20s --duration 60s --dev "--rtt 30,80,150" --dev-cores 0-23 \
  --set objects.named=500000 --set objects.filled=100000 --set share.dormant=0
```

| | 0af4bc01 | b9df8e5f |
|---|---|---|
| CPU for a request, µs | 247, 171, 168 | 186, 171, 171 |
| Warm write p99 above the floor, ms | failed, 229, 1,094 | failed, 192, 656 |
| Requests that succeeded | 62%, 100%, 100% | 87%, 100%, 100% |
| Time that the machine's cores waited for their host, s | 1,359, 332, 460 | 1,257, 272, 452 |

No run had a wrong answer, and the CPU is level. The waits say nothing about either version: other tenants took up to a quarter of the machine, and 0af4bc01 has 27 to 31 ms on a quiet one.
