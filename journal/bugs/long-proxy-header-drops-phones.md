# A long PROXY header dropped every phone

Found by the tester of public reports (a model), as `split-proxy-header-drops-phone-twin`.

**How it showed.** A relay hung up on each connection whose load balancer added over about 1,000 bytes of extra fields.

**Cause.** The buffer had 1,024 bytes, where the format allows 65,551.

**Fix.** The buffer grows with what arrives, up to the format's own bound.

**Test.** `a_proxy_header_may_have_any_length_that_its_format_allows`, for each address family.

**Cost.** None. The buffer is freed before the handshake, whose own 70 KiB is larger.
