#!/usr/bin/env python3
# Once a relay has dropped a dead token, the phone's next wakes must tell it so, or register the token again.
from pushing import *

start_pushing_relays(1, "phone_gap_s = 2")
G = ["bob", "cy", "di", "ed", "flo"]
phones("ann", *G), found("ann", G), register("bob")
if not CONTROL:
    answers["bob"] = (
        404,
        {"error": {"status": "NOT_FOUND", "details": [{"errorCode": "UNREGISTERED"}]}},
        {},
    )
k("ann", "rotate"), wake("ann"), time.sleep(6.5)
need(seen, "no push came")
answers.clear()
for _ in range(3):  # What the manual has an app do at each launch.
    k("bob", "push-token", "set", "fcm:bob"), need(wake("bob") == [0], "sync"), time.sleep(1.5)
refusals = [it["refusal"] for it in k("bob", "push-token")["relays"]]
phones("new")
asked = k("new", "recover", k("cy", "link", "ann")["link"])
k("cy", "requests", asked["request"]), k("cy", "approve", asked["code"]), wake("cy"), time.sleep(15)
count = len(pushes("bob", "question"))
print(
    f"After three launches the relay's answer is {refusals}. A recovery then brought Bob {count} visible pushes."
)
sys.exit(0 if count or refusals == ["dead"] else 1)
