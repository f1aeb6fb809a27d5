# An error quoted a secret key

Found by the tester of the operator's tools (a model).

**How it showed.** With a key file in the place of a list or of settings, the error and a relay's log had 60 of its 64 digits.

**Cause.** The line at fault was quoted unless it had a word such as `secret`.

**Fix.** Only a file that is well-formed TOML is quoted. Looking for `NAME =` would still have quoted a password in Base64.

**Test.** `a_key_or_password_that_is_taken_for_settings_is_not_quoted`.

**Cost.** A fault of syntax is named by its line's number alone.
