# Open bugs that have no expected failure

These have no case yet:

