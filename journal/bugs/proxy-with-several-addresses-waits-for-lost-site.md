# Behind a proxy with several addresses, dials waited for a lost site

**Found by** the tester of clients (a model).

**How it showed.** With four addresses and one silent site, a third of the dials took 10 s.

**Cause.** One site was tried through each of the proxy's addresses before the next site was.

**Fix.** Sites and the proxy's addresses both take turns.

**Test.** `behind_a_proxy_both_the_sites_and_its_addresses_take_turns`.

**Cost.** None.
