"""Runs a fleet of many machines on one, under faults. See docs/many-machines.md."""
