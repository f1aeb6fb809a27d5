# Phones whose relay lists differ

## The problem

A journal's mailboxes follow from the list of relays. A new device or a recovering phone whose app had another list looked in
the wrong place, and with no direct route it waited for ever (the case `recover-on-other-relay`). A phone that had stored a
list whose relays were all retired could not fetch a newer one (`relay-list-strands-phone`).

## The options

| Option | Why not |
| --- | --- |
| Put the list in the roster | Moving relays would need an agreement in each of two million journals. |
| Let relays forward to each other | That is the gateway, which went (`dialling-or-gateways.md`). |
| **An invitation or recovery link names the journal's mailboxes, and the app's own list stays as a spare** | Chosen. |

A phone uses the mailboxes that its token named beside its own. When all have failed, it tries the spares, and asks any
listed relay for a newer list. A relay named by a token is not trusted as a source of facts for someone else's journal, because a
thief can write an invitation.
