"""A cluster that was founded as one node, and whose replicas keep moving.

The folder from when that node was alone names no other node, so only its `--peers` can tell it that
the folder is old. That folder holds one named variable, which the node must not serve.
"""

import shutil
import signal
from time import sleep

from .faults import Nodes, ask, until

FIRST_VARIABLE = "outside/elder"


class GrownNodes(Nodes):
    def __init__(self, journal, seed, binary, folder, count):
        super().__init__(journal, seed, binary, folder, 1)
        self.folder, self.count, self.founder = folder / "cluster", count, self.nodes[0]
        self.deck += [self.lone_folder, self.drain_node]

    def grow(self):
        founder = self.founder
        # A process that exits does this, since a killed node could lose a session's close.
        ask(self.binary, self.addresses, "set", FIRST_VARIABLE, "null")
        with self.down([founder], signal.SIGKILL):
            shutil.copytree(founder["dir"], founder["dir"] + ".alone")
        port = founder["address"].split(":")[1]
        for number in range(2, self.count + 1):
            address, folder = f"127.0.0.{number}:{port}", f"{self.folder}/node-{number}"
            command = [self.binary, "node", "--dir", folder, "--listen", address]
            command += ["--join", ",".join(self.addresses)]
            node = {"node": number, "address": address, "dir": folder, "command": command}
            self.start(node := node | {"log": f"{folder}.log"})
            self.nodes.append(node)
            self.addresses.append(address)
            until(lambda: len(self.status().get("nodes", [])) == len(self.nodes), "joining")
        with self.down([founder], signal.SIGTERM):
            founder["command"] += ["--peers", ",".join(self.addresses[1:])]
        until(self.is_settled, "growing")

    def is_settled(self):
        status = self.status()
        is_still = status.get("healthy") and not any(it["moving_to"] for it in status["hosts"])
        return is_still and all(len(host["copies"]) == 3 for host in status["hosts"][: self.count])

    def lone_folder(self):
        """The founder comes back with that folder, and for a while is the only node running."""
        founder = self.founder
        with self.down(self.nodes[1:], signal.SIGKILL):
            self.program.send_signal(signal.SIGSTOP)
            self.stop([founder], signal.SIGKILL)
            shutil.rmtree(founder["dir"])
            shutil.copytree(founder["dir"] + ".alone", founder["dir"])
            self.start(founder)
            sleep(10)
            self.program.send_signal(signal.SIGCONT)
        return ["all"]

    def drain_node(self):
        number = str(self.rng.choice(self.nodes)["node"])
        for order in ("drain", "undrain"):
            until(lambda it=order: ask(self.binary, self.addresses, it, number), order)
            until(self.is_settled, f"settling after {order}")
            self.linger()
        return []
