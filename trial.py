"""Runs `dispatch` once for each argument: "NAME|SWITCHES|FLAGS". Not fit to merge."""
import json, os, shutil, subprocess, sys, tempfile, time
B = os.environ.get("BIN", "target/release/tessel")
SHORT = {"T": "--workers-per-process 100", "P": ""}
def stat():
    return [int(x) for x in open("/proc/stat").readline().split()[1:9]]
for spec in sys.argv[1:]:
    name, switches, flags = spec.split("|")
    env = dict(os.environ, **{"X_" + k: v for k, v in (s.split("=") for s in switches.split())})
    flags = (SHORT.get(name[0], "") + " " + flags).split()
    for flag, default in json.loads(os.environ.get("DEFAULTS", '{"--nodes":"8","--workers":"2400","--bins":"3000000","--seconds":"5","--warm-up":"2"}')).items():
        flags += [flag, default] * (flag not in flags)
    node, share = None, 1
    if "X_THREADS" in env:
        folder, share = tempfile.mkdtemp(dir="/dev/shm"), int(env["X_THREADS"])
        node = subprocess.Popen([B, "node", "--dir", folder], env=env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        at = flags.index("--nodes")
        flags[at:at + 2] = ["--address", node.stdout.readline().strip()]
        time.sleep(1)
    before = stat()
    try:
        out = subprocess.run([B, "bench", "dispatch", "--unrelated", "--json", *flags], env=env, capture_output=True, text=True, timeout=50)
        j = json.loads(out.stdout.splitlines()[-1])
        d = [b - a for a, b in zip(before, stat())]
        print(f"{name} {'ok' if j['ok'] else 'BAD'} {j['tps']/1000:.0f}k p50={j['p50_ms']:.1f} w={j['worst_kind_p99_ms']:.0f} c={j['claim_p99_ms']:.0f} n={(j['node_cpu_us_per_commit'] or 0)/share:.0f} wk={j['worker_cpu_us_per_commit']:.0f} pk={j['packets_per_commit']:.1f} st={100*d[7]/sum(d):.0f}", flush=True)
    except Exception as why:
        print(name, "failed", type(why).__name__, "out" in dir() and out.stderr[-150:], flush=True)
    if node:
        node.kill(), node.wait(), shutil.rmtree(folder)
