# A relay never used an S3 server that lacks `DeleteObjects`

Found by the tester of connectors (a model), on a mock. Breaks P259 and P262.

**How it showed.** The relay started, put no value in the bucket, and blamed `url` and `region`.

**Cause.** The library deleted even one object with the request for many, so the probe for versions always failed.

**Fix.** Each object has its own `DELETE`. The 15 s of a transfer now hold for each hundred, so that a large journal does not run out of time.

**Test.** `a_server_that_deletes_only_one_object_at_a_time_is_used`.

**Cost.** One request for each deleted object, 20 at once, in place of one for a thousand.

**Given up.** Falling back after a refusal. It needs two clients, and a guess at which answers mean that the request is unknown.
