# A listing of pending keys walks the index later

`a_pending_delete_is_listed_whether_or_not_its_value_is_known_to_be_acknowledged` saves a key again and again until the listing walks the index.
That now takes half of the journal, so it makes 100 saves in place of 30. It requires the same keys and the same number of pages.
