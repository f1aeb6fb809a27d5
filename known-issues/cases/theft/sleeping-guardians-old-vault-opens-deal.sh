#!/bin/bash
# A new deal must shut out a copy of a guardian's vault from before its last proof, even if it has slept since the only device got its seat. Needs Python's `cryptography`.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
python3 -c 'import cryptography' || exit 2
G="g1 g2 g3 g4 g5"; phone ann $G; k ann create >/dev/null; for g in $G; do enlist ann $g; cat $g/vault/vault* > $g.backup; done
k ann found >/dev/null; rounds 2 ann $G; wake ann; [ "$(k ann health | jq '[.guardians[].proved_s | numbers] | length')" = 5 ] || exit 2
AWAKE="g1 g2 g3 g4"; [ -z "${CONTROL:-}" ] || AWAKE=$G                 # the trigger: g5 sleeps from the new key until the deal is asked for
k ann replace-key >/dev/null; rounds 4 ann $AWAKE; wake ann
k ann guardians deal >/dev/null; rounds 2 ann $G; c=$(k ann requests | jq -r '.requests[0].code')
for g in $G; do k $g approve "$c" >/dev/null; done; rounds 4 $G ann
[ "$(k ann operations | jq -r '.operations[-1].state')" = done ] || exit 2
k ann chain > chain.json
cat > open.py <<'P'
import sys, json, hmac, struct   # tries each 32 bytes of the old copies as a seed, on the shares in the public chain (formats.md)
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey as S, X25519PublicKey as P
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305 as C
IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
def blake3(key, data, flags):   # one block
    m, v = struct.unpack('<16I', data.ljust(64, b'\0')), [*key, *IV[:4], 0, 0, len(data), flags | 11]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate([(0,4,8,12), (1,5,9,13), (2,6,10,14), (3,7,11,15), (0,5,10,15), (1,6,11,12), (2,7,8,13), (3,4,9,14)]):
            for x, r, s in (m[2*i], 16, 12), (m[2*i+1], 8, 7):
                v[a] = v[a] + v[b] + x & 2**32-1; t = v[d] ^ v[a]; v[d] = (t >> r | t << 32-r) & 2**32-1
                v[c] = v[c] + v[d] & 2**32-1; t = v[b] ^ v[c]; v[b] = (t >> s | t << 32-s) & 2**32-1
        m = [m[i] for i in (2,6,3,10,7,0,4,13,1,11,12,5,9,14,15,8)]
    return [v[i] ^ v[i+8] for i in range(8)]
KEM, ALL, CONTEXT = b'HPKE-v1KEM\0\x20', b'HPKE-v1HPKE\0\x20\0\1\0\3', blake3(IV, b'kinfold 1 seal key', 32)
ext = lambda suite, salt, label, ikm: hmac.digest(salt, suite + label + ikm, 'sha256')
exp = lambda suite, prk, label, info, n: hmac.digest(prk, bytes([0, n]) + suite + label + info + b'\1', 'sha256')[:n]
def opens(key, sealed, aad):    # HPKE, base mode
    e = bytes.fromhex(sealed['ephemeral']); dh = key.exchange(P.from_public_bytes(e))
    shared = exp(KEM, ext(KEM, b'', b'eae_prk', dh), b'shared_secret', e + key.public_key().public_bytes_raw(), 32)
    ctx, secret = b'\0' + ext(ALL, b'', b'psk_id_hash', b'') + ext(ALL, b'', b'info_hash', b'kinfold 1 seal'), ext(ALL, shared, b'secret', b'')
    try: return bool(C(exp(ALL, secret, b'key', ctx, 32)).decrypt(exp(ALL, secret, b'base_nonce', ctx, 12), bytes.fromhex(sealed['cipher']), aad))
    except Exception: return False
def deals(x): return [x] if isinstance(x, dict) and 'shares' in x else [d for y in (x.values() if isinstance(x, dict) else x if isinstance(x, list) else []) for d in deals(y)]
seeds = {v[i:i+32] for f in sys.argv[2:] for v in [open(f, 'rb').read()] for i in range(len(v)) if v[i:i+32].count(0) < 4}
keys = [S.from_private_bytes(exp(KEM, ext(KEM, b'', b'dkp_prk', struct.pack('<8I', *blake3(CONTEXT, s, 64))), b'sk', b'', 32)) for s in seeds]
for deal in deals(json.load(open('chain.json'))):
    group = bytes.fromhex(deal['group'][0]); aad = b'\x0fkinfold 1 share\x20' + bytes.fromhex(sys.argv[1]) + bytes([len(group)]) + group
    print(sum(any(opens(key, share, aad) for key in keys) for share in deal['shares']))
P
read -r first last <<<"$(python3 open.py "$(k ann status | jq -r .own.journal)" g?.backup | xargs)"
[ "$first" = 5 ] || exit 2      # the check works: the copies open the shares of the genesis
want "shares of the new deal that the old copies open" "$last" 0
exit $BAD
