# Open bugs that have no expected failure

These have no case yet:

- A stolen phone's seat that is given more than 30 days after its removal counts until the next daily delivery, and a thousand removed devices can crowd out its notes ([revocation-never-arrives.md](revocation-never-arrives.md)).
- Wakes that are always under 10 s never deliver a revocation past an address of the phone's own that hangs up, and report no shortfall for it.
