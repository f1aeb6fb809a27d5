#![no_main]

kinfold_fuzz::fuzz!(kinfold::store::OLD_BACKUP);
