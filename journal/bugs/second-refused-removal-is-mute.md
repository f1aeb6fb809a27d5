# Two more ways in which an addition outlives a refused removal (open)

**Found by** the tester of the fixes of seats (a model). They break P33, as in 0.8.0. [An earlier fix](finished-addition-outlives-removal.md) left them.

| Case | How it shows | Cause |
| --- | --- | --- |
| `second-refused-removal-is-mute` | A mislaid tablet's removal is refused. It turns up, and the laptop queues its addition. It is stolen and removed again in that epoch, and the addition seats it for good. | The letter dates a removal only by the chain's length, so the second says nothing new. |
| `sleeping-adder-leaves-thief-seated` | The laptop proposes the addition through a relay that lacks the letter, and sleeps. The thief has a seat until it wakes. With both relays in its reach, that still showed in 5 of 16 runs. | The remover knows only the additions for which its removal has waited. |

**Cures, not built for lack of time.** The letter could count the refusals, and each addition's nonce could carry the count and the chain that its device had heard. Any device could then judge the winner.
That needs care, since a mistake removes an honest device, as [one did](old-folder-removes-wanted-device.md).

**Way out.** Cancel the addition on the adding device, or remove the phone again once it is listed.
