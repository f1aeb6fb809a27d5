# Push providers as they behave

Faults from other systems' public bug reports were tried on 0.9.0, with mock providers. Four showed, and two more were only read about. No real provider was reached.

## Credentials that change

**Decision:** a secret is read again as a whole (`secrets.rs`), and what has worked stays until something newer does.

APNs' key was read again, but its id was not, so installing the next key broke a working relay. The id is in the settings, so the relay now reads both. They are two files and cannot change at once, so a refused pair gives way to the former one.
FCM had the same mistake with the project, which was read once. And a failed renewal replaced the valid access token, while holding the lock that each push needed. It now runs beside the pushes.

Reading nothing again would have been simpler, but a restart costs a cell its claims, and the manual had promised otherwise.

## A token that is refused

**Decision:** any 4xx that blames neither the load nor the relay's credentials marks the token as rejected, and the phone hears that in its next wake. The token stays, since a wrong `url` makes every token seem bad. A delivered push or a new token clears the mark.

| Option | Why not |
| --- | --- |
| Mark it after several refusals | Such a refusal repeats, and Apple's is tried only once an hour. A needless new subscription costs nothing. |
| Call it dead | A phone then stops sending it for a day, and would not hear that the operator has mended the fault. |
| A new refusal in the old message | A phone of 0.9.0 takes an unknown value for a malformed frame, and could never sync again. So a hint of a new kind follows a refusal that it knows. |

## A stopped or new relay

A mailbox left a question to whichever relay its own list ranked first, even one that no phone uses.

**Decision:** it leaves a question only if it ranks second, and the phone has said under the same list that its other mailboxes have the token. A mailbox that ranks third knows that its list is not the phones'. Of two mailboxes behind a stopped relay, one always does.
With one stopped relay in a list of three, a third of all journals now get their questions twice, where a third got them 8 hours late. An app with three mailboxes for each journal gets all twice.

| Option | Why not |
| --- | --- |
| The phone names the relays that have its token | It would be exact, but helps no phone of 0.9.0 and none without a token, and changes the record's layout. |
| The second mailbox dials the first | It would cover a first mailbox that is down, but not a wiped one. Separate relays would have to reach each other. Not tried. |
| The second shows it after 90 s | It covers everything, and breaks the bound of once in 8 hours for every sleeping phone. |

So a first mailbox that phones do use, and that is down or wiped, still delays the visible push. So does a stopped relay in the list of an app's only relay, for a phone of 0.9.0 or one without a token.

## Two faults that were only read about

Firebase's page "Non-collapsible and collapsible messages" says that notifications always collapse, whatever their `collapse_key`. APNs keeps only one push too.
So a reminder waits while a question may still be with the provider. Sending data messages instead would have left the showing to an app that Android has stopped waking.

Developers report, citing WebKit's "Meet Web Push", that Safari revokes a subscription after three pushes that show nothing. Its hosts now get no silent push. Such a push still counts as sent, so the reminder follows after three days.
