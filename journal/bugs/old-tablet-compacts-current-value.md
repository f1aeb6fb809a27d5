# A device of 0.8.0 compacted a value that the others showed as current

Found by the tester of agreement (a model). A regression of [upheld facts](../upheld-facts.md), in no release.

**How it showed.** A tablet of 0.8.0 counted a thief's late write, and compacted the value that it had replaced. The new devices still showed that value, and could no longer read it.

**Cause.** The two releases counted a removed device's settled facts by different rules.

**Fix.** [The new rule](../upheld-facts.md) was undone. **Test.** `tools/cases/upgrades/old-tablet-compacts-current-value.sh`.

**Cost.** [The bug that it had cured](sleeping-device-settles-thiefs-write.md) is open again.
