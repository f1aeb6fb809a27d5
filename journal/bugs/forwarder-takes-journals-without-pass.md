# A service is open to strangers if only its forwarders have `operator`
- **Found by:** the tester of connectors (a model).
- **Showed:** phones dialled only a forwarder that required passes. A stranger with none stored 5 MB on all three twins.
- **Cause:** only a cell's relays look at passes, each by its own settings. One that listened for phones on loopback counted as private, though other relays brought it phones. `init` checked each relay alone.
- **Fix:** `init` refuses relays that would require different passes. A relay of a service is open by default only if its port for relays is on loopback too, so a folder that was written earlier is refused at the start. If all ports for phones are private, `init` writes `admission = "open"`. At first it refused that too, which broke two cases' set-up for no gain.
- **Rejected:** refusing a link to a relay with other settings. A service could then not begin to require passes one relay at a time.
- **Test:** `a_bad_description_is_refused_before_anything_is_written`, and the case of this name.
- **Cost:** such a relay needs `operator` or `admission = "open"` before it is upgraded.
