# A save that 0.8.0 had shown as acknowledged became an orphan

Found by the tester of agreement (a model). A regression of [upheld facts](../upheld-facts.md), in no release.

**How it showed.** A tablet of 0.8.0 saved on top of a removed phone's edit, and showed that as acknowledged. After its upgrade, or a recovery, the earlier value was back.

**Cause.** The two releases counted a removed device's settled facts by different rules.

**Fix.** [The new rule](../upheld-facts.md) was undone. **Test.** `tools/cases/upgrades/old-tablets-acknowledged-save-is-orphaned.sh`.

**Cost.** [The bug that it had cured](sleeping-device-settles-thiefs-write.md) is open again.
