#!/usr/bin/env python3
"""A move condemns no object, and the new cell can condemn what a lost disk of the former has written."""

import glob
import os
import sys

from cell import (
    becomes,
    becomes_whole,
    deploy,
    dial_only,
    found_family,
    has,
    init,
    kill,
    save,
    start,
)
from links import CONTROL, D, k, need, wake


def names(folder):
    files = glob.glob(f"{D}/bucket/*/{folder}/**", recursive=True)
    return {os.path.basename(it).split(".")[0] for it in files if os.path.isfile(it)}


os.mkdir(f"{D}/bucket")
start(*init(cells=2, settings='bucket.folder = "../bucket"'))
need(becomes_whole(), "the cells are whole")
found_family()
journal, service = k("ann", "status")["own"]["journal"], ("--config", f"{D}/service/service.toml")
partition = str(int(journal[:4], 16) >> 6)
k("operator", "service", "move", partition, "--to", "0", *service)
dial_only("ann", "a0")
need(save("ann", "photo", os.urandom(6 << 20)) and names("objects"), "the photo is in the bucket")
holder = "0" if CONTROL else "1"
if not CONTROL:
    kill("a0"), deploy("a0"), start("a0")
    need(becomes_whole(), "the empty disk is filled")
    need(save("ann", "later", os.urandom(1 << 20)), "the new disk writes an object too")
    k("operator", "service", "move", partition, "--to", holder, *service)
need(becomes_whole(), "the cells are whole again")
if becomes(lambda: names("warrants"), seconds=8):
    sys.exit("an object is condemned that the new cell needs")
need(wake("tablet") == [0] and has("tablet", "photo"), "the photo is read")
k("operator", "ban", journal, "--config", f"{D}/b{holder}/relay.toml")
if not becomes(lambda: names("warrants") >= names("objects")):
    sys.exit("the banned journal's objects stay for good")
