"""APNs on loopback, over HTTP/2 with no TLS. `judge(connection, key_id, team_id)` gives each push's status and reason."""

import base64
import json
import socket
import threading

# The bits of each ASCII character's code in RFC 7541, appendix B, as digits of base 32. The code is canonical.
BITS = "dnsssssssoussussssssssusssssssss6aacd68baa8b8666555666666678f6ca"
BITS += "d67777777777777777777777878djde6f56565666577666567655677777fbeds"
CODES, code, last = {}, 0, 0
for bits, character in sorted((int(it, 32), at) for at, it in enumerate(BITS) if int(it, 32) < 19):
    code, last = code << bits - last, bits
    CODES[f"{code:0{bits}b}"], code = chr(character), code + 1


def number(block, at, bits):
    value, shift = block[at] & (1 << bits) - 1, 0
    goes_on = value == (1 << bits) - 1
    while goes_on:
        at += 1
        value, shift, goes_on = value + ((block[at] & 127) << shift), shift + 7, block[at] > 127
    return value, at + 1


def text(block, at):
    length, start = number(block, at, 7)
    raw = block[start : start + length]
    if block[at] < 128:
        return raw.decode(), start + length
    found, word = "", ""
    for bit in "".join(f"{byte:08b}" for byte in raw):
        word += bit
        if word in CODES:
            found, word = found + CODES[word], ""
    return found, start + length


def values(block, table):
    """The values in a block of headers, without their names."""
    found, at = [], 0
    while at < len(block):
        first = block[at]
        bits = 7 if first & 128 else 6 if first & 64 else 5 if first & 32 else 4
        index, at = number(block, at, bits)
        if bits == 7:
            found += table[index - 62 : index - 61] if index > 61 else []
        elif bits != 5:
            value, at = text(block, at if index else text(block, at)[1])
            found.append(value)
            table[:0] = [value] * (bits == 6)
    return found


class Apns:
    def __init__(self, judge):
        self.judge, self.seen, self.listener = judge, [], socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        for connection in range(1 << 30):
            args = connection, self.listener.accept()[0]
            threading.Thread(target=self.serve, args=args, daemon=True).start()

    def serve(self, connection, stream):
        def send(kind, flags, number, body=b""):
            head = len(body).to_bytes(3, "big") + bytes([kind, flags]) + number.to_bytes(4, "big")
            stream.sendall(head + body)

        file, table, requests = stream.makefile("rb"), [], {}
        try:
            file.read(24), send(4, 0, 0), send(8, 0, 0, (1 << 30).to_bytes(4, "big"))
            while head := file.read(9):
                body, (kind, flags) = file.read(int.from_bytes(head[:3], "big")), head[3:5]
                request = int.from_bytes(head[5:], "big")
                if kind in (4, 6) and not flags & 1:
                    send(kind, 1, 0, body * (kind == 6))
                if kind == 1:
                    requests[request] = values(body, table)
                if kind in (0, 1) and flags & 1:
                    status, reason = self.answer(connection, requests.pop(request))
                    send(1, 4, request, b"\x08\x03" + str(status).encode())
                    send(0, 1, request, json.dumps({"reason": reason}).encode() * bool(reason))
        except OSError:
            pass

    def answer(self, connection, values):
        token = next(it for it in values if it.startswith("Bearer "))[7:]
        header, claims = (
            json.loads(base64.urlsafe_b64decode(it + "==")) for it in token.split(".")[:2]
        )
        status, reason = self.judge(connection, header["kid"], claims["iss"])
        self.seen.append((connection, header["kid"], status, reason))
        return status, reason
