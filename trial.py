"""Runs each load with each mechanism switched off in turn: trial.py SECONDS_FROM_BUILD REPEATS [LOADS]."""
import json, os, subprocess, sys, time
D = "dispatch --bins 3000000 --unrelated --workers 2400 --nodes "
T = " --workers-per-process 100"
F = "dispatch --nodes 8 --workers 256 --rate 30000 --kill-at 3.5 --warm-up 4 --seconds 5"
LOADS = {
    "procs": (D + "8", "all lend align pf quick"),
    "tasks": (D + "8" + T, "all lend pf pfgw"),
    "joined": ("joined", "all share"),
    "freeze": (F, "all quick"),
    "150k": (D + "8 --rate 150000", "all align pf"),
    "tasks3": (D + "3" + T, "all lend pf"),
    "jobs": ("jobs --nodes 3 --workers 2000" + T, "all lend pf"),
    "joined1": ("joined --nodes 1", "all share"),
    "real": (D.replace("3000000", "300000") + "8 --real" + T, "all lend pf"),
    "joined8": ("joined --nodes 8 --workers 8", "all share"),
    "kill": (F, "all quick"),
}
OFF = {"pf": 7, "pfgw": 1, "quick": 8, "share": 16}
done = len([f for f in os.listdir() if f.startswith("round")])
open(f"round{done}", "w")
left = int(open("began").read()) + int(sys.argv[1]) - time.time()
end = time.time() + left / (int(sys.argv[2]) - done)
def cpu():
    v = list(map(int, open("/proc/stat").readline().split()[1:9]))
    return v[7], sum(v)
rows = ["k/s p50 p99 node worker steal% [failover others]"]
for name in sys.argv[3:] or LOADS:
    if time.time() > end - 10: break
    load, variants = LOADS[name]
    variants = variants.split()
    for v in variants[::-1] if done % 2 else variants:
        env = dict(os.environ, TRIAL_OFF=str(OFF.get(v, 0)))
        if v == "lend": env["TESSEL_LENDING"] = "never"
        if name == "freeze": env["TRIAL_FREEZE"] = "1"
        args = load.split() + ([] if "--seconds" in load else ["--seconds", "5", "--warm-up", "1"])
        a = cpu()
        try:
            out = subprocess.run(["timeout", "45", ("without" if v == "align" else "with") + "/tessel", "bench", *args, "--json"], env=env, capture_output=True, text=True)
            r, b = json.loads(out.stdout.splitlines()[-1]), cpu()
            row = f"{r['tps']/1000:.1f} {r['p50_ms']:.1f} {r.get('worst_kind_p99_ms', r['p99_ms']):.0f} {r['node_cpu_us_per_commit']:.1f} {r['worker_cpu_us_per_commit']:.1f} {100*(b[0]-a[0])/(b[1]-a[1]):.1f}"
            if r.get("failover_ms"): row += f" {r['failover_ms']:.0f} {r.get('bystander_p99_ms') or 0:.0f}"
            row += "" if r["ok"] else " behind" if r.get("ok_but_for_backlog") else " BAD"
        except Exception as e:
            row = f"ERR {e!r:.25} {out.stderr[-40:]!r}"
        rows.append(f"{name} {v} {row}")
print("\n".join(rows))
