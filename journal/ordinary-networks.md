# Ordinary networks, and a relay at its limits

Sixteen cases showed faults of kinds that users of similar systems have reported. These are the choices that were not obvious. None was timed.

## Dialling

| Question | Choice | The other way |
| --- | --- | --- |
| What races? | Whole handshakes. An address that has taken the call gets 1 s, and not 250 ms. | With 250 ms, any path whose round trip is over 125 ms costs a relay with two addresses a second handshake for each dial. |
| Who looks names up? | The system's resolver, on a thread for each name that nothing waits for. | A resolver in Rust would miss a phone's private DNS, its VPN and its NAT64 mapping. The runtime's blocking threads held the process for 40 s after a wake of 2 s. |
| When is an IPv4 address looked up? | Only once it has failed or had its head start. | Asking first costs a thread for every dial. |
| In which order do several names go? | They take turns, with the addresses of their last answers too. | Each of a lost site's addresses costs 250 ms. Turns for fresh answers alone helped only a process that had never dialled. |
| Which failure is reported? | The one most likely to be the peer's own: a proved version, then `busy`, then a hang-up, then a stranger, then silence. | The last one depends on timing. |
| Does a proxy come from the environment? | No. The app or `phone.toml` names it, and no dial goes around it. | `HTTPS_PROXY` would cut off phones that work today, since many proxies allow only port 443. |

## A link that died in silence

Cutting each link that is a second late would break uploads on slow paths, whose relay speaks only every 3 s. So a wake dials beside the link, and
replaces it only if it is still silent when a whole new handshake is through.

The first version threw that handshake away and let the node dial again. A test that counts connections caught the waste. The new link now comes up
before the old one goes down.

## The relay

| Fault | Cure | Why not otherwise |
| --- | --- | --- |
| A stalled log | A queue of 4,096 lines and one thread | Filtering warnings only makes it rarer. |
| A limit on threads | A pool of the relay's own, whose threads never end | A setting on the program's runtime would leave out apps that embed a relay. |
| A limit on files | Connections, spares and handshakes are all fitted to it | Raising the soft limit alone fails at a low hard one. |
| An error on reading `origin` | It fails the opening. A bad sector counts as damage only after minutes, as in the other files. | Any error used to mean "a copy", for good. |
| A push service that says "later" | The batch is tried until it is 60 s old, and its turns are then given back | Giving a turn back after a timeout could push a phone twice, so only a refusal does. |
