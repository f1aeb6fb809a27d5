# A first `init` ignored `--lost`

**Found by** the tester of the operator's tools (a model), on the real programs.

**How it showed.** In a folder with no layout, `init --lost all` signed generation 1, so an import made mailboxes current that lacked a lost service's saves. Even `--lost 7` passed.

**Cause.** The branch for a first layout never read the lost cells.

**Fix.** It applies the loss to the first plan, as to any other. The service then begins with layout 1,001.

**Tests.** `a_first_init_heeds_which_cells_are_lost`, and the case of this name.
