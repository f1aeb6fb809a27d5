# `import` and `export` held all keys at once

Found by reading (a model).

**How it showed.** With 40,000 keys, a debug build took 38 MB to import one file, and 37 MB to export. It now takes 25 and 26 MB.

**Cause.** Both collected every page of the listing before they began.

**Fix.** They work through one page at a time.

**Tests.** `ten_times_the_keys_take_an_import_little_more_memory` and `an_export_goes_on_past_its_first_page`.

**Cost.** The total of `export`'s progress bar grows as it goes. A key that is saved during an export may be in it.

**Given up.** `import` still lists its folder first, since a bad file must stop it before any save. `export --history` holds all versions of a page's keys.
