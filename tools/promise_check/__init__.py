"""Checks Kinfold's promises from outside, on real processes under faults."""
