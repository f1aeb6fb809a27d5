# A sleeping tablet kept a phone from noting its wards

**Found by** the tester of the fixes of agreement (a model).

**How it showed.** A phone lost 400 pending saves and replaced its key while its tablet slept. It became Cy's guardian, and was stolen and removed. Its seat at Cy's was never revoked (P65).

**Cause.** [The wait for every device](joined-stretch-hid-a-later-save.md) also refused the library's own notes. That was a regression of this fix.

**Fix.** Both refusals ask one function which keys may wait, and those notes do not.

**Test.** The case of this name.

**Cost.** None.
