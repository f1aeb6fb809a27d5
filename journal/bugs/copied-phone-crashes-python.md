# Copying or pickling a `Phone` crashes Python
- **Found by:** the tester of the clients (a model).
- **Showed:** a segmentation fault, some calls after `dataclasses.asdict` of a record that held a phone.
- **Cause:** each generated object held a bare address, and each copy freed it. A pickle carried it to another process.
- **Fix:** one `_UniffiHandle` owns the address. Copies share it, pickling it raises `TypeError`, and once it is freed a call raises `Closed`. A method takes no object of another class for `self`.
- **Test:** `Copies` in `test_bindings.py`, and the case of this name.
- **Cost:** one more Python call for each method.
