# The switches that are off by default

**Problem.** Each should say what it gains, why it is off and when to turn it on. Before 0.10.0 none said all three, or named an entry here.
They were found by reading the settings of phones, relays, buckets and pushes, the limits, the cargo features and each use of the environment.

No switch hides a faster or experimental path. Those that were tried and left out are the `.patch` files here.

| Switch | It gains | Why it is off | Turn it on |
| --- | --- | --- | --- |
| `proxy_protocol` | Bounds for each phone's address, behind a load balancer | It drops whoever sends no header. And a relay cannot tell by itself: anyone who reaches the port could name any address. | If only the balancer reaches `listen` |
| `admission = "open"` | Nobody issues [passes](passes.md) | Strangers can fill the relay | On a private network |
| `keep = "until_held"` | The bucket has only what is on its way | Friends' phones upload each recovery. A cell refuses it, since a relay that has dropped facts cannot fill its twins. | On a lone relay whose storage costs more than that |
| `versions_expire` | Deletions go on in a bucket that keeps versions | Without a rule that erases those, [deleted ciphertext stays](bugs/deleted-ciphertext-stays.md) | Once that rule is there |
| The features `fuzzing`, `liar` and `puppets` | Fuzz targets, altered phones and scripted load | An app should not carry them | The crates that need them do |

These are off or empty too, but are no such switch: a command's flags, which say what one call is to do, `metered`, which describes a link,
`simulated_sleep_s`, which is for an app's tests, and the parts that need an address or a key, such as a bucket, pushes, metrics and a proxy.
