"""Runs relays, their operator and phones on an earlier program, or on the one under test."""

import cell
import links

NEW = links.K


def use(program):
    """For all that starts from now on. The control leaves the change of release out."""
    links.K = cell.K = NEW if links.CONTROL else program


def stop(*names):
    for name in names:
        cell.running[name].terminate(), cell.running[name].wait()
