# A sleeper's base settled a thief's later writes

**Found by** the tester of the fixes of agreement (a model).

**How it showed.** A tablet that owed a base synced with a relay that had missed a removal. The thief's put and delete settled, though its user saved nothing (P63).

**Cause.** Only saves [passed over the doubted facts](sleeping-device-settles-thiefs-write.md). A base still named all that its device had seen.

**Fix.** A base passes over them too. It still names all that its closings do.

**Test.** The case of this name.

**Cost.** None.
