"""Checks each file in deploy/ with its own validator, and then runs what it describes.

A validator cannot tell that a flag or a metric does not exist. So the nodes of the Compose file,
the StatefulSet and the systemd unit are also started as plain processes, with their names and
folders replaced by local ones. A test whose tool is missing is skipped with a message.
"""

import json
import os
import random
import re
import shlex
import shutil
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import pytest
import yaml

DEPLOY = Path(__file__).resolve().parents[3] / "deploy"
MONITORING = DEPLOY / "monitoring"
TESSEL = Path(os.environ["TESSEL"]).resolve()
ENVIRONMENT = {"PATH": f"{TESSEL.parent}:{os.environ['PATH']}"}


def run(*command, env=None):
    env = {**ENVIRONMENT, **(env or {})}
    if not shutil.which(command[0], path=env["PATH"]):
        pytest.skip(f"there is no {command[0]}")
    done = subprocess.run(command, env=env, text=True, capture_output=True)
    assert done.returncode == 0, f"{command}:\n{done.stdout}{done.stderr}"
    return done.stdout + done.stderr


def eventually(check):
    deadline = time.monotonic() + 120
    while True:
        try:
            return check()
        except AssertionError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Machines:
    """Stands in for three machines or containers, each with a loopback address and a folder."""

    def __init__(self, home):
        self.home, self.processes = home, []
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        run("tessel", "certs", home / "certs")

    def localise(self, text, hosts, place, role="node"):
        """`text` as it would read on the machine hosts[place]."""
        for index, host in enumerate(hosts):
            text = re.sub(rf"\b{re.escape(host)}:", f"{self.network}.{index + 1}:", text)
        text = text.replace("0.0.0.0:", f"{self.network}.{place + 1}:")
        text = text.replace("/etc/tessel/tls", f"{self.home}/certs/{role}")
        return text.replace("/var/lib/tessel", f"{self.home}/{place}")

    def container(self, variables, *where):
        """The environment of a container of the image, with `variables` added."""
        image = dict(re.findall(r"(TESSEL_\w+)=([/\d]\S+)", (DEPLOY / "Containerfile").read_text()))
        return {key: self.localise(it, *where) for key, it in {**image, **variables}.items()}

    def start(self, command, env):
        self.processes.append(subprocess.Popen(command, env={**ENVIRONMENT, **env}))

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    yield machines
    machines.stop()


def test_the_container_file_passes_hadolint():
    run("hadolint", DEPLOY / "Containerfile")


def test_the_compose_file_fits_its_schema():
    run("check-jsonschema", "--builtin-schema", "vendor.compose-spec", DEPLOY / "compose.yaml")


def test_the_compose_file_makes_a_cluster_and_can_be_run_again(machines):
    services = yaml.safe_load((DEPLOY / "compose.yaml").read_text())["services"]
    init, hosts, checks = services.pop("init"), list(services), []
    for place, service in enumerate(services.values()):
        env = machines.container(service["environment"], hosts, place)
        machines.start(["tessel", "node"], env)
        checks.append((service["healthcheck"]["test"][1:], env))
    command = [machines.localise(word, hosts, 0) for word in init["entrypoint"] + init["command"]]
    assert "Founded" in run(*command)
    for check, env in checks:
        eventually(lambda check=check, env=env: run(*check, env=env))
    assert "Founded" not in run(*command)


def test_the_kubernetes_files_fit_their_schemas():
    run("kubernetes-validate", "--strict", *(DEPLOY / "kubernetes").glob("*.yaml"))


def start_stateful_set(machines):
    """Starts the StatefulSet's pods, and returns the environment of each."""

    def container_of(name):
        *_, last = yaml.safe_load_all((DEPLOY / "kubernetes" / name).read_text())
        [container] = last["spec"]["template"]["spec"]["containers"]
        return last, container, {it["name"]: it.get("value", "") for it in container["env"]}

    stateful_set, node, variables = container_of("tessel.yaml")
    name, spec = stateful_set["metadata"]["name"], stateful_set["spec"]
    pods = [f"{name}-{place}" for place in range(spec["replicas"])]
    hosts, envs = [f"{pod}.{spec['serviceName']}" for pod in pods], []
    for place, pod in enumerate(pods):
        expanded = {key: it.replace("$(POD)", pod) for key, it in variables.items()}
        expanded["TESSEL_MACHINE_ID"] += f"machine-{place}"
        envs.append(machines.container(expanded, hosts, place))
        machines.start(["tessel", *node["args"]], envs[-1])
    _, init, variables = container_of("init.yaml")
    words = [machines.localise(word, hosts, 0) for word in init["args"]]
    run("tessel", *words, env=machines.container(variables, hosts, 0, "operator"))
    for env in envs:
        for probe in (node["livenessProbe"], node["readinessProbe"]):
            eventually(lambda probe=probe, env=env: run(*probe["exec"]["command"], env=env))
    return envs


def test_the_stateful_set_makes_a_cluster_that_has_every_metric_in_use(machines):
    envs = start_stateful_set(machines)

    def scrape(env):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{env['TESSEL_HTTP']}/metrics") as answer:
            return answer.read().decode()

    # A family with no series yet, such as the depths of queues, still has its TYPE line.
    offered = set(re.findall(r"^(?:# TYPE )?(\w+)", "".join(map(scrape, envs)), re.MULTILINE))
    queries = " ".join(dashboard_queries() + alert_queries())
    assert set(re.findall(r"\b(?:tessel|process)_\w+", queries)) <= offered
    assert 'tessel_copy_wanted{host="1"} 3' in scrape(envs[0])


def test_the_stateful_set_grows_as_the_documentation_says(machines):
    def joining(env):
        return {key.replace("TESSEL_PEERS", "TESSEL_JOIN"): it for key, it in env.items()}

    first, *_ = map(joining, start_stateful_set(machines))
    machines.processes[0].terminate()
    machines.processes[0].wait()
    fourth = {key: it.replace(".1:", ".4:") for key, it in first.items()}
    fourth |= {"TESSEL_JOIN": first["TESSEL_JOIN"], "TESSEL_DIR": str(machines.home / "3")}
    for env in (first, fourth):
        machines.start(["tessel", "node"], env)
        eventually(lambda env=env: run("tessel", "health", "--ready", env=env))
    status = run("tessel", "status", "--json", "--address", fourth["TESSEL_ADVERTISE"], env=fourth)
    assert len(json.loads(status)["nodes"]) == 4


KUBECTL = """#!/bin/sh
pod=${2#pod/}
case $1 in
get) printf 'pod/tessel-%s\\n' 0 1 2 ;;
exec) shift 3 && . "$PODS/$pod.env" && exec "$@" ;;
delete) touch "$PODS/$pod.deleted" && until [ -e "$PODS/$pod.gone" ]; do sleep 0.05; done ;;
esac
"""


class Kubernetes:
    """Stands in for `kubectl` and the StatefulSet's controller, which is slow to replace a pod."""

    def __init__(self, machines):
        self.machines, self.envs = machines, start_stateful_set(machines)
        self.pods, self.most_down = list(machines.processes), 0
        (machines.home / "kubectl").write_text(KUBECTL)
        (machines.home / "kubectl").chmod(0o755)
        for place, env in enumerate(self.envs):
            # In a pod, the default address is that of its own node.
            env = {**env, "TESSEL_ADDRESS": env["TESSEL_LISTEN"]}
            lines = [f"export {key}={shlex.quote(it)}\n" for key, it in env.items()]
            self.file(place, "env").write_text("".join(lines))

    def file(self, place, sort):
        return self.machines.home / f"tessel-{place}.{sort}"

    def stop(self, place):
        self.pods[place].terminate()
        self.pods[place].wait()
        self.most_down = max(self.most_down, sum(it.poll() is not None for it in self.pods))

    def start(self, place):
        self.machines.start(["tessel", "node"], self.envs[place])
        self.pods[place] = self.machines.processes[-1]

    def restart(self, seconds):
        """Runs the script. Returns whether it succeeded, and the pods that it deleted."""
        home, deleted, starts = self.machines.home, [], []
        env = {"PATH": f"{home}:{ENVIRONMENT['PATH']}", "PODS": home}
        script = subprocess.Popen([DEPLOY / "kubernetes/restart.sh", str(seconds)], env=env)
        while script.poll() is None:
            for place in {it for it in range(3) if self.file(it, "deleted").exists()} - {*deleted}:
                self.stop(place)
                deleted.append(place)
                self.file(place, "gone").touch()
                starts.append(threading.Timer(1, self.start, [place]))
                starts[-1].start()
            time.sleep(0.05)
        for start in starts:
            start.join()
        return script.returncode == 0, deleted


def test_kubernetes_restarts_no_pod_for_an_update_by_itself():
    *_, stateful_set = yaml.safe_load_all((DEPLOY / "kubernetes/tessel.yaml").read_text())
    assert stateful_set["spec"]["updateStrategy"] == {"type": "OnDelete"}


def test_an_update_restarts_every_pod_and_never_has_two_down(machines):
    kubernetes = Kubernetes(machines)
    assert kubernetes.restart(120) == (True, [0, 1, 2])
    assert kubernetes.most_down == 1


@pytest.mark.parametrize("down", [0, 2])
def test_an_update_stops_no_pod_while_another_is_down(machines, down):
    kubernetes = Kubernetes(machines)
    kubernetes.stop(down)
    assert kubernetes.restart(2) == (False, [])


def test_the_systemd_unit_passes_systemd_analyze(tmp_path):
    unit = (DEPLOY / "systemd/tessel.service").read_text()
    (tmp_path / "tessel.service").write_text(unit.replace("/usr/local/bin/tessel", str(TESSEL)))
    # systemd-analyze only warns about an unknown key, and does not fail.
    assert "tessel.service" not in run("systemd-analyze", "verify", tmp_path / "tessel.service")


def test_systemd_never_gives_up_starting_a_node():
    unit, _ = (DEPLOY / "systemd/tessel.service").read_text().split("[Service]")
    assert "StartLimitIntervalSec=0" in unit.splitlines()


def test_the_systemd_unit_and_its_settings_make_a_cluster(machines):
    unit = (DEPLOY / "systemd/tessel.service").read_text()
    [command] = re.findall(r"^ExecStart=/usr/local/bin/(.*)", unit, re.MULTILINE)
    hosts = ["a", "b", "c"]
    for place, host in enumerate(hosts):
        text = (DEPLOY / "systemd/node.toml").read_text()
        text = text.replace('advertise = "a', f'advertise = "{host}')
        settings = machines.home / f"{host}.toml"
        settings.write_text(machines.localise(text, hosts, place))
        machines.start(shlex.split(command.replace("/etc/tessel/node.toml", str(settings))), {})
    init = "tessel init --timeout 120 --tls /etc/tessel/tls a:7400 b:7400 c:7400"
    run(*shlex.split(machines.localise(init, hosts, 0, "operator")))


def dashboard_queries():
    panels = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
    return [target["expr"] for panel in panels for target in panel["targets"]]


def alert_rules():
    return yaml.safe_load((MONITORING / "alerts.yaml").read_text())["groups"][0]["rules"]


def alert_queries():
    return [rule["expr"] for rule in alert_rules()]


def test_each_alert_fires_when_it_should_and_only_then():
    run("promtool", "check", "config", "--syntax-only", MONITORING / "prometheus.yaml")
    run("promtool", "check", "rules", MONITORING / "alerts.yaml")
    run("promtool", "test", "rules", MONITORING / "alerts-test.yaml")
    cases = (MONITORING / "alerts-test.yaml").read_text()
    assert [it["alert"] for it in alert_rules() if f"{it['alert']} fires" not in cases] == []


def test_the_dashboards_queries_are_valid(tmp_path):
    queries = [it.replace("$__rate_interval", "1m") for it in dashboard_queries()]
    rules = [{"record": f"query:{number}", "expr": it} for number, it in enumerate(queries)]
    (tmp_path / "rules").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    run("promtool", "check", "rules", tmp_path / "rules")


@pytest.mark.parametrize(
    ("shell", "check"),
    [
        (
            "bash",
            "source {}; COMP_WORDS=(tessel stat) COMP_CWORD=1; _tessel tessel stat tessel; "
            "echo $COMPREPLY",
        ),
        ("fish", "source {}; complete --do-complete 'tessel stat'"),
        # Zsh completes only at a terminal, so this shows no more than that the script loads.
        ("zsh", "autoload compinit; compinit -uD; source {}; functions _tessel"),
    ],
)
def test_a_shell_completes_a_command(shell, check, tmp_path):
    (tmp_path / "script").write_text(run("tessel", "completions", shell))
    said = run(shell, "-c", check.format(tmp_path / "script"), env={"HOME": str(tmp_path)})
    assert "status" in said
