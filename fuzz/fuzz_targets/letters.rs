#![no_main]

kinfold_fuzz::fuzz!(kinfold_core::fuzzing::LETTERS);
