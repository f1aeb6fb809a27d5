#!/usr/bin/env python3
"""If FCM refuses the pushes of a newly installed service account, the relay must go back to the last, and blame no phone's token."""

import base64
import http.server
import json
import os
import subprocess
import sys
import threading
import time
import urllib.parse
from collections import Counter

import links
from links import CONTROL, D, k, need

G, seen = ["g1", "g2", "g3", "g4", "g5"], []
DENIED = {
    "code": 403,
    "status": "PERMISSION_DENIED",
    "message": "Permission 'cloudmessaging.messages.create' denied",
}


class Google(http.server.BaseHTTPRequestHandler):
    """Any account gets an access token, but only `old` has the role that sends. As the control, `new` gets no token."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"])).decode()
        if self.path == "/token":
            claims = urllib.parse.parse_qs(body)["assertion"][0].split(".")[1]
            account = json.loads(base64.urlsafe_b64decode(claims + "=="))["iss"]
            status, reply = 200, {"access_token": account, "expires_in": 8}
            if CONTROL and account == "new":
                status, reply = 400, {"error": "invalid_grant"}
        else:
            account = self.headers["authorization"].split()[1]
            status, reply = (200, {}) if account == "old" else (403, {"error": DENIED})
        seen.append(("token" if self.path == "/token" else "push", account, status))
        reply = json.dumps(reply).encode()
        self.send_response(status), self.send_header("content-length", len(reply))
        self.end_headers(), self.wfile.write(reply)

    def log_message(self, *_):
        pass


def install(account):
    key = subprocess.run(
        ["openssl", "genpkey", "-algorithm", "RSA"], capture_output=True, text=True, check=False
    ).stdout
    with open(f"{D}/next.json", "w") as file:
        json.dump(
            {
                "project_id": "mock",
                "client_email": account,
                "private_key": key,
                "token_uri": f"{url}/token",
            },
            file,
        )
    os.rename(f"{D}/next.json", f"{D}/account.json")


def becomes(is_true, seconds=40):
    deadline = time.monotonic() + seconds
    while not is_true() and time.monotonic() < deadline:
        time.sleep(0.1)
    return is_true()


mock = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Google)
mock.handle_error, url = lambda *_: None, f"http://127.0.0.1:{mock.server_port}"
threading.Thread(target=mock.serve_forever, daemon=True).start()
install("old")
pace = "[urgent_mail]\npushes = 60\nperiod_s = 120\nphone_gap_s = 1\n"
links.start_relays(
    1, f'{pace}[urgent_mail.fcm]\nkey_file = "../account.json"\nurl = "{url}"\n', proxied=False
)
links.phones("ann", *G), links.found("ann", G)
for home in G:
    k(home, "push-token", "set", f"fcm:{home}"), links.wake(home)
k("ann", "put", "note", "x"), links.wake("ann")
need(becomes(lambda: ("push", "old", 200) in seen), "a first push")
install("new")
need(becomes(lambda: any(it[:2] == ("token", "new") for it in seen)), "it renews its credentials")
time.sleep(1)
since = len(seen)
works = becomes(lambda: ("push", "old", 200) in seen[since:], 60)
links.wake(*G)
told = [it["refusal"] for home in G for it in k(home, "push-token")["relays"]]
print(
    "Since the renewal:",
    dict(Counter(seen[since:])),
    "\nThe guardians are told of their tokens:",
    told,
)
sys.exit(int(not works or any(told)))
