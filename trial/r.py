"""r.py LABEL DETAIL LIMIT ARGS...: one bench, summed up. DETAIL: m misses, p profile, b busy."""
import json,os,re,subprocess,sys,time,signal,shutil,collections,statistics as st
sys.path.insert(0,os.path.dirname(os.path.abspath(__file__))+'/..')
from benchmarks.scoreboard.results import judge
label,detail,limit,*args=sys.argv[1:]
T=os.environ.get('T','/tmp'); J,L,P=T+'/r.json',T+'/r.log',T+'/r.perf'
H,D='/dev/shm/finals-h','/var/tmp/finals-d'
if shutil.disk_usage('/dev/shm').free<16<<30: H=T+'/finals-h'
for f in J,P:
    if os.path.exists(f): os.remove(f)
t=time.time()
c=subprocess.Popen([os.environ.get('M','target/release/meridian'),'bench',*args,'--json',J,'--record',H,'--data',D],stdout=open(L,'w'),stderr=subprocess.STDOUT,start_new_session=True,env={**os.environ,'RUST_BACKTRACE':'0'})
perf=None
while c.poll() is None and time.time()-t<float(limit):
    time.sleep(.3)
    if 'p' in detail and not perf and 'measuring' in open(L).read():
        perf=subprocess.Popen(f'sleep 2; perf record -q -e cpu-clock -F 199 -a -o {P} -- sleep 4',shell=True,stderr=subprocess.DEVNULL)
if c.poll() is None: os.killpg(c.pid,9); c.wait(); time.sleep(3)
log=open(L).read()
o=[f'#{label} {time.time()-t:.0f}s']
try:
  if not os.path.exists(J): o.append('NOFIG '+re.sub(r'\s+',' ',log[-300:]))
  else:
    j=json.load(open(J)); r=judge(j)
    from benchmarks.scoreboard.results import figures_of
    o.append(','.join('' if k not in r.figures else f'{r.figures[k]:.4g}' if r.figures[k]<1e4 else f'{r.figures[k]:.0f}' for k in figures_of(j)))
    o.append(';'.join(r.flaws).replace('`','')+' EXC'*r.is_excusable)
    s=j['sight_lag_ms']; o.append(f"s{s['p50']:.0f}/{s['p99']:.0f}")
    if 'b' in detail:
        o.append(' '.join(f"{k[0]}{sum(v.values()):.1f}/{max(v.values()):.2f}" for k,v in j['busy_shares'].items() if v))
        o.append(f"mv{j['moves_per_s']:.0f} op{j['views_opened_per_s']:.0f} rel{j['relayed_share']:.2f} bl{j['bot_lateness_ms']['p99']:.0f} bu{j['bot_unread_ms_max']:.0f}")
    if 'm' in detail and j['misses']:
        m=j['misses']; ss=[x['stages'] for x in m if x['stages']]
        o.append('od%.0f/%.0f'%(st.median(x['overdue_ms'] for x in m),max(x['overdue_ms'] for x in m)))
        if ss: o.append('st'+'/'.join('%.0f'%st.median(x[k] for x in ss) for k in('unread_ms','committing_ms','feed_ms','turn_ms')))
        o.append('stall%.0f'%max(x['machine_stall_ms'] or 0 for x in m))
        o.append(json.dumps(j['violations_by_second'],separators=(',',':')).replace('"','')[:130])
        if 'M' in detail:
            x=re.search(r'^ *(late|stale|leaked) by.*(\n  .*){2,6}',log,re.M)
            if x: o.append(re.sub(r'\s+',' ',x[0]).replace('its thread of','').replace('had a long step of','').replace('server ','s').replace(' ms','').replace('waiting','w')[:400])
    if 'v' in detail:
        sl=j['server_loads']; sl=sl.values() if isinstance(sl,dict) else sl
        o.append(' '.join((lambda v,l:f"{v[0]}>{v[-1]}@{max(l)}")(*([x[k] for x in s] if isinstance(s,list) else s[k] for k in('views','load_percent'))) for s in sl))
  if perf:
    perf.wait()
    x=subprocess.run(f'perf report -i {P} --stdio --sort comm,sym -t "|" 2>/dev/null',shell=True,capture_output=True,text=True).stdout
    by=collections.Counter(); cm=collections.Counter()
    for l in x.splitlines():
        p=l.split('|')
        if len(p)<3 or l[0]=='#': continue
        k=re.sub(r'[-\d]+$','',p[1].strip()); v=float(p[0].strip(' %'))*.32; cm[k]+=v
        if k in('worker','views','front'): by['.'.join(re.findall(r'\w+',re.sub(r'\{+closure.*?\}+','',p[2].strip()[4:]))[-2:])[-24:]]+=v
    o.append('\n'+' '.join(f'{k}={v:.1f}' for k,v in cm.most_common(6))+' | '+' '.join(f'{k}={v:.2f}' for k,v in by.most_common(16)))
except Exception as e: o.append('ERR '+repr(e)[:80])
print(' '.join(o),flush=True)
for d in H,D: shutil.rmtree(d,ignore_errors=True)
