# A list was signed with addresses that no phone can dial

Found by the tester of the operator's tools (a model).

**How it showed.** `relay-list sign` took `KEY@0.0.0.0:443`, which the packaged relay prints. Every phone would have followed that list.

**Cause.** Only the form `host:port` was checked.

**Fix.** `RelayList::sign` refuses an unspecified address, port 0 and anything that is no host.

**Left as it is.** The tester also wanted `tcp://host:443` refused in settings. But `init` of 0.5.0 and of 0.8.0 stores such an address, and that phone must still open and use its other relays.
So there it stays a relay that cannot be reached.

**Test.** `an_address_that_leads_nowhere_is_not_signed_though_stored_settings_may_have_it`.

**Cost.** None.
