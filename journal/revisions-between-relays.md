# A service of the first release with cells is upgraded one relay at a time

**Problem.** Commit 9aaeba79 was written while 1f96463d did not yet count as released, and changed three encodings in place.
The tester of the operator's tools (a model) upgraded a cell, and [it dropped every mailbox](bugs/upgraded-cell-drops-every-mailbox.md).
No test saw that, because the stored fixtures had been written anew, and no case ran 1f96463d.

A comparison of every type that derives `Serialize` in the two commits found no further change of form. It cannot find a change of meaning, such as that of a batch's mark, which another tester found.

| What changed | Options | Chosen |
| --- | --- | --- |
| A slip got a lapse, in its middle | Convert each row at the first start. That changes every digest, so old and new twins would differ in every mailbox. Or append the lapse, and leave it out until it first changes. | Append. A slip keeps its bytes and its digest. |
| When a lapse may first change | At once: an old twin drops goods whose slip it cannot read. After a switch in the layout: a step that operators would forget. Once both twins have greeted as upgraded. | The greeting. Until then a relay counts a use only for itself, which is enough, since nothing lapses without its mark. |
| How a relay says that it is upgraded | A new version in the twins' greeting, which old relays refuse. A new message, which ends their link. A byte after the service's greeting, which they never read. | The byte, as a **revision** |
| A trunk's `Serves` got a third value | Send it in a new message, only to the second revision. | That. Old relays count as sure, as they did. |
| A layout's old relay got a claim | A new format of layouts, which are signed and name their imports for good. Or a third value of the byte that was `is_awaited`. | The third value, until imports stopped vouching and claims went altogether. |

**Costs.**

- An upgraded relay's depot has version 4, so the earlier program refuses it, and does not take its slips for damaged. To go back, give that relay an empty folder before all three are upgraded.
- A move between an upgraded cell and one that is not waits, and says why.
- A relay that has not met both twins since its start does not pass a question on as a use, if the mailbox has never had one passed on. If its own steady clock then jumps 91 days, and nobody uses the mailbox, that can lapse early.

`tools/build_releases` now builds 1f96463d too, and four cases upgrade from it.
