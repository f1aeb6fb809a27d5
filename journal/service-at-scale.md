# A first look at the service at scale

## The questions that one machine left open

On 32 cores, the phones took 18 cores and shared one disk with the databases. Four cells were then less than half busy while saves
already waited for seconds. A full storm's phones would need 67 cores. So these need more machines:

1. Does one cell in three sites carry 1,389 saves and 667 returning guardians a second? What do a power loss and a cut cost the slowest 1%?
2. Do four cells carry 3.5 times the load of one?
