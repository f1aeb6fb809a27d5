#!/usr/bin/env python3
# Once a device has joined a successor, no value shows there that its acknowledged delete had ended in the former identity.
import shutil

from hot import *

family("ann", "tablet", "laptop")
put("ann", "film", "old", 200_000), rounds("ann", "tablet", count=1)

# The phone sleeps from now on. The tablet replaces the film by a note, and the laptop deletes that.
put("tablet", "film", "note"), rounds("tablet", count=1)
look = (
    wake if CONTROL else metered
)  # The trigger: the laptop is on a metered link, and so never has the film.
look("laptop")
need(values("laptop", "film", "--settled") == ["note"], "the laptop shows the note")
k("laptop", "delete", "film"), look("laptop"), each(wake, G), look("laptop"), wake("tablet")
need(values("tablet", "film", "--settled") == [], "the delete is acknowledged")

# The tablet, the guardians' copies and the mailboxes are lost. The phone makes a successor, and gives the former identity up.
for i in range(2):
    links.relay_down(i), shutil.rmtree(f"{D}/r{i}/data"), links.relay_up(i)
NEW = ["n1", "n2", "n3", "n4", "n5"]
k("ann", "succeed"), links.phones(*NEW), enlist("ann", NEW, ["laptop"]), k("ann", "found")
k("ann", "abandon", "--former", "--partial")
rounds("ann", "laptop", guardians=NEW, count=4)
again = run("laptop", "succeed", "--partial")
need(again.returncode == 0, again.stderr)
rounds("laptop", "ann", guardians=NEW, count=2)

shown = {home: values(home, "film", "--settled") for home in ("ann", "laptop")}
print("settled in the successor:", shown, k("laptop", "status")["former"])
verdict(not any(shown.values()))
