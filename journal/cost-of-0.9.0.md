# What the fixes of 0.9.0 cost

`kinfold fleet bench` ran in turns on a quiet machine with 32 cores, three times for each commit. No run broke a promise.

| | 9aba19a7 (0.8.0) | bb0d0c0d |
| --- | --- | --- |
| Acknowledged facts per CPU second | 137, 131, 150 | 128, 140, 125 |
| Saves on time, % | 99.49, 99.34, 99.50 | 99.53, 99.50, 99.41 |
| Largest process, in MiB | 187, 181, 186 | 200, 196, 195 |
| Relays' CPU for a save, in ms | 2.09, 2.19, 1.91 | 2.18, 1.98, 2.21 |

The median rate is 6.5% lower, but the ranges overlap. Memory is 5% higher, outside the noise, and that has not been traced.
The one known cost to every save is a second sync, which makes the vault's name durable. No fix was timed by itself.
Each file in [bugs/](bugs/) gives its fix's cost in availability.

The same comparison with the later fixes, on another machine with 32 cores. Again no run broke a promise.

| | 9aba19a7 (0.8.0) | An earlier build of 0.9.0 |
| --- | --- | --- |
| Acknowledged facts per CPU second | 165, 155, 155 | 153, 145, 146 |
| Saves on time, % | 99.58, 99.61, 99.47 | 99.67, 99.36, 99.30 |
| Largest process, in MiB | 183, 185, 187 | 192, 197, 198 |

The median rate is 6% lower, and now the ranges do not overlap. Memory is 6% higher. A service was not timed.
