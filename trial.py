"""Runs one trial of a failover, and prints where the time went: trial.py BIN FO ARGS..."""
import sys,json,os,subprocess,tempfile,glob,collections
B,fo,*args=sys.argv[1:]
d=tempfile.TemporaryDirectory();T=d.name
steal=lambda:int(open('/proc/stat').readline().split()[8])
s0=steal()
quick=fo.startswith('-')
extra=[] if quick else ['--slow-calls',T+'/s','--slow-ms','10']
env=dict(os.environ,FO=fo,**({} if quick else {'FO_DIR':T}))
out=subprocess.run([B+'/tessel-lab','bench','dispatch','--unrelated','--json',*extra,*args],env=env,capture_output=True,text=True)
j=json.loads([l for l in out.stdout.splitlines() if l.startswith('{')][-1])
print(fo,j['ok'],'p50',j['p50_ms'],'p99s',[round(x['p99_ms']) for x in j['timeline']],'fail',j['failover_ms'],'BY',j['bystander_p99_ms'],'steal',steal()-s0)
if quick: sys.exit()
D=j['lost_node']
N={int(f.split('.')[-1]):[list(map(float,l.split())) for l in open(f) if l.endswith('\n')] for f in glob.glob(T+'/turns.*')}
lost=sorted(next(r[0] for r in rows if r[7] and r[0]>N[D][-1][0]) for n,rows in N.items() if n!=D and any(r[7] and r[0]>N[D][-1][0] for r in rows))
t0=N[D][-1][0]
print('lost',round((lost[0]-t0)*1e3),round((lost[-1]-t0)*1e3))
for n,rows in sorted(N.items()):
    if n==D: continue
    W=[r for r in rows if t0<r[0]<t0+.15]
    work=lambda r:(r[1]+r[2]+r[4]+r[5]+r[6])/1e3
    S=lambda k:round(sum(r[k] for r in W)/1e3)
    top=sorted(sorted(W,key=work)[-3:])
    print(f'n{n} poll{S(1)} out{S(2)} greet{S(4)} io{S(5)} core{S(6)} j{sum(r[8] for r in W):.0f} r{sum(r[9] for r in W):.0f}',*[f'{(r[0]-t0)*1e3:.0f}:{work(r):.0f}'+'po.gic'[max([0,1,3,4,5],key=lambda k:r[k+1])] for r in top])
C=[c for c in map(json.loads,open(T+'/s')) if 'hosts' in c and c.get('seat')!=D and D not in c['hosts']]
W=[c for c in C if t0<=c['at']<t0+j['failover_ms']/1e3]
def q(v):
    v=sorted(v); return f'{len(v)}:{v[len(v)//2]:.0f}/{v[len(v)*9//10]:.0f}' if v else '-'
for name,key in [('kind',lambda c:c['kind'][:2]),('seat',lambda c:c.get('seat',0)),('host',lambda c:c['hosts'][0] if len(c['hosts'])==1 else 0),('at',lambda c:int((c['at']-t0)*50)*20)]:
    G=collections.defaultdict(list)
    for c in W: G[key(c)].append(c['ms'])
    print(name,*[f'{k}={q(v)}' for k,v in sorted(G.items())])
print('lag',q([c.get('sent_after_ms',0) for c in W]))
