"""Scripted stories, for orders of events that a storm would hardly ever draw.

Each has phones of its own, so it takes nothing from the others' budget of faults. Its calls go into
the same record, and every check applies to them.
"""
