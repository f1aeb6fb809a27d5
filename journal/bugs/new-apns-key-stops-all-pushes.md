# A new APNs key stopped all pushes, and phones were blamed

**Found by** the tester of connectors (a model).

**How it showed.** After the operator had installed a sound new key, each push got 403, and each phone was told to get a new token.

**Cause.** Apple binds a connection to the key of its first push, and the relay kept its one connection. It took only two of Apple's 403s for refused credentials.

**Fix.** Each key gets its own connection. Every 403 is about the credentials, and all but an expiry make the relay go back to the former key.

**Tests.** `a_key_is_renewed_with_its_id_and_half_a_change_is_taken_back`, and the case of this name.

**Cost.** One new connection for each change of key.
