#!/bin/bash
# After its path has jammed for 11 s, a phone with direct links receives a film of 15 MB about once.
DOWN=1; OWN=a
export DAY K; H=$(dirname "$(realpath "$0")")
source "$H/../family.bash"
m=(); RELAYS=(); for i in 0 1; do c=$(contact $i); p=$(port); m+=("$p:${c##*:}"); RELAYS+=(--relay "${c%:*}:$p"); done
for g in g1 g2 g3 g4; do l=$(port); p=$(port); m+=("$p:$l"); k $g init $g "${RELAYS[@]}" --listen 127.0.0.1:$l --address 127.0.0.1:$p >/dev/null; done
cat >px.py <<'PY'
import asyncio,sys,os
n=0
async def pipe(r,w,down):
    global n
    try:
        while d:=await r.read(32768):
            if down and len(d)>8000 and os.path.exists('slow'):
                async with L:
                    while os.path.exists('jam'): await asyncio.sleep(.05)
                    await asyncio.sleep(len(d)/3e6); n+=len(d); open('bytes','w').write(str(n>>20))
            w.write(d); await w.drain()
    except Exception: pass
    w.close()
async def main():
    global L; L=asyncio.Lock()
    for a in sys.argv[1:]:
        f,t=map(int,a.split(':'))
        async def h(r,w,t=t):
            try: r2,w2=await asyncio.open_connection('127.0.0.1',t)
            except Exception: return w.close()
            await asyncio.gather(pipe(r,w2,0),pipe(r2,w,1))
        await asyncio.start_server(h,'127.0.0.1',f)
    await asyncio.sleep(300)
asyncio.run(main())
PY
python3 px.py "${m[@]}" & sleep .5
wake() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
phone a o g5; for g in g1 g2 g3 g4; do "$K" --home $D/$g serve >/dev/null 2>&1 & done; sleep 1
for o in $OWN; do found $o $G; done; for o in $OWN; do head -c 15M /dev/urandom >f; put $o film --file f; rounds 3 $o; done; sleep 4
[ -z "${DOWN:-}" ] || { relay_down 0; relay_down 1; }
touch slow; [ $CONTROL = 1 ] || (sleep 1; touch jam; sleep ${JAM:-11}; rm jam) &
k g5 sync --at-most 80s >out || die sync; jq -c .traffic out
want "under 23 MB" "$(jq '.traffic.received_bytes < 23e6' out)" true
exit $BAD
