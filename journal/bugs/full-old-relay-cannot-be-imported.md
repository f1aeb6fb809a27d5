# The import of a relay with a full disk failed half way

- **Found by:** the tester of the operator's tools (a model).
- **Showed:** the import failed to write the bar's README. By then the layout awaited that relay, so all wakes failed, and the half-made bar kept the old relay from starting.
- **Cause:** nothing looked for room until after the layout had changed.
- **Fix:** the import first tries two small files in that folder, and otherwise refuses with nothing changed.
- **Rejected:** to ignore the failed README. The bar also leaves a copy of `origin` behind, without which a folder whose bar is deleted might pass for the original.
- **Test:** the case of this name.
