# A stranger's tiny messages take gigabytes of a relay's memory
- **Found by:** the tester of connectors (a model).
- **Showed:** 16 links with no pass sent frames of 8,190 messages of three bytes. A relay of a healthy cell went from 19 MiB to over 1,400.
- **Cause:** a decoded message takes about a hundred times its bytes. A link was charged for each batch and not for each message, and nothing that links share counted decoded frames.
- **Fix:** frames are weighed as they are decoded, and count against [one budget](../a-budget-for-links.md). The case now peaks at about 350 MiB.
- **Test:** `no_kind_of_message_takes_a_relay_past_its_budget` and the others in `relay/twins/tests/floods.rs`, and the case of this name.
- **Cost:** a link that wants more than is left hears `busy`, and ends.
