#!/usr/bin/env python3
"""Spread a scenario's network over many machines, to benchmark it there.

`plan` runs once and makes a folder with the programs, throwaway keys and who runs where. Copy that folder to
every machine, and run the other commands there by whatever means you have. docs/benchmark.md has the order.
"""

import argparse
import functools
import json
import os
import secrets
import shutil
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

LEDGER_PORT, CONTROL_PORT, FILES_PORT = 6545, 6546, 6547
# Each node has four ports from here on: its public one, its own behind a front, the front's relay, and NATS.
FIRST_PORT = {"operator": 7000, "keynode": 8000, "gateway": 9000}
SCENARIO_ROLE = {"operator": "operator", "keynode": "key", "gateway": "gateway"}
FRONT_FAULTS = ("lie", "equivocate", "withhold", "slow", "stall", "pester")
SLOWDOWN = 4


def port(role, index, offset=0):
    return FIRST_PORT[role] + 4 * index + offset


def toml(table):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def plan(args):
    if tomllib.loads(args.scenario.read_text())["ledger"].get("nodes", 1) > 1:
        raise SystemExit("this script starts one ledger node, and the scenario asks for replicas")
    folder = args.folder
    folder.mkdir(parents=True)
    for program in args.programs:
        shutil.copy(program, folder)
    shutil.copy(args.scenario, folder / "scenario.toml")
    hosts = json.loads(args.hosts.read_text())

    def keygen(name):
        return json.loads(subprocess.check_output([folder / "veilpay", "keygen", "--json", folder / f"{name}.key"]))

    def quorum(role):
        return 2 * len(hosts[role]) // 3 + 1

    committee = toml({"operator_quorum": quorum("operator"), "key_threshold": quorum("keynode")})
    committee += toml({"registrar": keygen("registrar")["address"]})
    for role, table in {"operator": "operators", "keynode": "key_nodes", "gateway": "gateways"}.items():
        for index, host in enumerate(hosts[role]):
            member = keygen(f"{role}-{index}") | {"url": f"http://{host}:{port(role, index)}"}
            if role != "keynode":
                del member["sealing_key"]
            committee += f"\n[[{table}]]\n{toml(member)}"
    (folder / "committee.toml").write_text(committee)
    (folder / "nats-token").write_text(secrets.token_hex(16))
    (folder / "plan.json").write_text(json.dumps(hosts | {"funder": keygen("funder")["address"], "record": args.record}))


class Machine:
    def __init__(self, args):
        self.folder, self.host = args.folder.resolve(), args.host
        self.data, self.logs = args.data.resolve(), args.logs.resolve()
        self.plan = json.loads((self.folder / "plan.json").read_text())
        self.scenario = tomllib.loads((self.folder / "scenario.toml").read_text())
        self.ledger = f"http://{self.plan['ledger']}:{LEDGER_PORT}"
        # Records stay out of the data folder, which a test of power loss acts on.
        self.shared = args.records.resolve()
        self.network = self.shared / "network.toml"
        for folder in (self.data, self.logs, self.shared):
            folder.mkdir(parents=True, exist_ok=True)

    def nodes(self, *roles):
        return [(role, index) for role in roles for index, host in enumerate(self.plan[role]) if host == self.host]

    def spawn(self, name, program, *arguments):
        with open(self.logs / f"{name}.log", "ab") as log:
            command = [self.folder / program, *map(str, arguments)]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        (self.shared / f"{name}.pid").write_text(str(process.pid))

    def serve_records(self):
        self.spawn("files", sys.executable, "-m", "http.server", "--directory", self.shared, FILES_PORT)

    def lasting_faults(self, role, index):
        faults = [fault for fault in self.scenario.get("fault", []) if fault["at_s"] == 0 and "for_s" not in fault]
        mine = [fault["kind"] for fault in faults if fault["role"] == SCENARIO_ROLE[role] and index in fault["nodes"]]
        return [kind for kind in mine if kind in FRONT_FAULTS]

    def has_front(self, role, index):
        return bool(self.lasting_faults(role, index)) or (self.plan["record"] and role != "gateway")

    def workers_of(self, index):
        return self.plan.get("workers", {}).get(str(index))

    def configure(self, role, index, padded):
        faults, fronted = self.lasting_faults(role, index), self.has_front(role, index)
        listen = f"127.0.0.1:{port(role, index, 1)}" if fronted else f"0.0.0.0:{port(role, index)}"
        paths = {"network": self.network, "identity": self.folder / f"{role}-{index}.key", "data": self.data / f"{role}-{index}"}
        text = toml({key: str(path) for key, path in paths.items()} | {"listen": listen})
        # A gateway has no threads of its own for heavy work.
        if role == "gateway":
            text += toml({"io_threads": os.cpu_count()})
        if faults:
            text += toml({"ledger": f"http://127.0.0.1:{port(role, index, 2)}"})
        if role == "operator":
            pad, scale = dict(self.scenario["pad"]), padded * (SLOWDOWN if "slow" in faults else 1)
            pad |= {cost: float(pad[cost] * scale) for cost in ("add_ms", "mul_ms", "input_ms")}
            # A bad operator's cores help nobody, so with none of its own it only holds its slots.
            if faults and not self.workers_of(index):
                pad["mode"] = "wait"
            text += f"[operator]\n{toml(pad)}"
            if self.workers_of(index):
                server = {"url": f"nats://127.0.0.1:{port(role, index, 3)}", "token_file": str(self.folder / "nats-token")}
                text += f"[operator.nats]\n{toml(server)}"
        config = self.shared / f"{role}-{index}.toml"
        config.write_text(text)
        return config

    def deploy(self):
        """On the machine that offers the load: deploy the contracts, and offer the network file to the others."""
        fetch(f"{self.ledger}/readyz")
        veilpay, key, draft = self.folder / "veilpay", self.folder / "funder.key", self.shared / "draft.toml"
        deploy = ["deploy", "--committee", self.folder / "committee.toml", "--ledger", self.ledger, "--out", draft]
        subprocess.run([veilpay, *deploy, "--key", key], check=True)
        subprocess.run([veilpay, "fund", "--network", draft, "--key", key], check=True, stdout=subprocess.DEVNULL)
        draft.rename(self.network)

    def start(self, padded):
        """Start all that the plan puts on this machine. After a fault, the same again."""
        self.serve_records()
        if self.plan["ledger"] == self.host:
            listen = ["--listen", f"0.0.0.0:{LEDGER_PORT}", "--control", f"127.0.0.1:{CONTROL_PORT}"]
            chain = ["--block-ms", self.scenario["ledger"]["block_ms"], "--fund", self.plan["funder"]]
            self.spawn("ledger", "veilpay", "ledger", "--data", self.data / "ledger", *listen, *chain)
        if not self.network.exists():
            if self.plan["load"][0] == self.host:
                self.deploy()
            self.network.write_bytes(fetch(f"http://{self.plan['load'][0]}:{FILES_PORT}/network.toml"))
        for role, index in self.nodes(*FIRST_PORT):
            self.start_node(role, index, padded)
        for index, hosts in self.plan.get("workers", {}).items():
            if self.host in hosts:
                self.start_worker(int(index))

    def start_node(self, role, index, padded):
        name = f"{role}-{index}"
        if role == "operator" and self.workers_of(index):
            token = (self.folder / "nats-token").read_text()
            self.spawn(f"nats-{index}", "nats-server", "--port", port(role, index, 3), "--auth", token)
        if self.has_front(role, index):
            front = ["--listen", f"0.0.0.0:{port(role, index)}", "--node", f"http://127.0.0.1:{port(role, index, 1)}"]
            front += ["--network", self.network, "--identity", self.folder / f"{name}.key"]
            front += ["--history", self.shared / f"history-{name}-{time.time_ns()}"]
            for kind in self.lasting_faults(role, index):
                front += ["--behave", kind]
            if self.lasting_faults(role, index):
                front += ["--ledger-listen", f"127.0.0.1:{port(role, index, 2)}"]
            self.spawn(f"front-{name}", "veilpay-lab", "front", *front)
        self.spawn(name, "veilpay", role, "--config", self.configure(role, index, padded))

    def start_worker(self, index):
        host, nats_port = self.plan["operator"][index], port("operator", index, 3)
        server = ["--nats", f"nats://{host}:{nats_port}", "--token-file", self.folder / "nats-token"]
        self.spawn(f"worker-{index}", "veilpay", "worker", *server)

    def signal(self, name, signal):
        subprocess.run(["kill", f"-{signal}", (self.shared / f"{name}.pid").read_text()], check=True)

    def lend(self):
        """Lend an operator its own machine's cores, so that set-up need not wait for its workers' machines."""
        for _, index in self.nodes("operator"):
            if self.workers_of(index):
                self.start_worker(index)

    def pad(self):
        """Set-up is over: switch the pad on, and take back what was lent."""
        for role, index in self.nodes("operator"):
            self.configure(role, index, padded=True)
            self.signal(f"operator-{index}", "HUP")
            if (self.shared / f"worker-{index}.pid").exists():
                self.signal(f"worker-{index}", "TERM")

    def unpad(self):
        """After an attack, once the load has read the operators' figures: switch the pad off."""
        for role, index in self.nodes("operator"):
            self.configure(role, index, padded=False)
            self.signal(f"operator-{index}", "HUP")

    def load(self, extra):
        """Set up the payday, and wait for `go`. The first load machine leads, and the others share the flood."""
        machines = self.plan["load"]
        if self.host not in machines:
            return
        fetch(f"http://{self.plan['gateway'][0]}:{port('gateway', 0)}/readyz")
        for index, host in enumerate(self.plan["keynode"]):
            fetch(f"http://{host}:{port('keynode', index)}/readyz")
        common = ["--scenario", self.folder / "scenario.toml", "--network", self.network, "--funder", self.folder / "funder.key"]
        common += ["--history", self.shared / "history-load", "--start-file", self.shared / "go"]
        part, helpers = machines.index(self.host) - 1, len(machines) - 1
        if part < 0:
            leading = ["--report", self.shared / "partial.json", "--flood-helpers", helpers]
            leading += ["--registrar", self.folder / "registrar.key"]
            self.spawn("load", "veilpay-lab", "bench", *common, *leading, *extra)
        else:
            self.spawn("load", "veilpay-lab", "flood", *common, "--part", part, "--of", helpers)

    def go(self, lead_s):
        (self.shared / "go").write_text(str(time.time() + lead_s))

    def reorg(self, depth, fate):
        """On the ledger's machine: replace its newest blocks."""
        call = {"jsonrpc": "2.0", "id": 1, "method": "ledger_reorg", "params": [depth, fate, self.scenario["seed"]]}
        request = urllib.request.Request(f"http://127.0.0.1:{CONTROL_PORT}", json.dumps(call).encode())
        request.add_header("Content-Type", "application/json")
        first = json.loads(fetch(request, patience_s=0))["result"]["first"]
        folder = self.shared / "history-reorgs"
        folder.mkdir(exist_ok=True)
        done = {"type": "reorg", "depth": depth, "fate": fate, "at_unix_s": time.time()}
        (folder / f"reorg-{first}-{time.time_ns()}.faults.json").write_text(json.dumps([done]))

    def share(self, window_s):
        """On an operator's machine: print how much of its workers' cores goes into the pad."""
        ((role, index),) = self.nodes("operator")

        def read():
            return json.loads(fetch(f"http://127.0.0.1:{port(role, index)}/v1/status")) | {"at": time.monotonic()}

        before = read()
        time.sleep(window_s)
        after = read()
        grown = {name: after[name] - before[name] for name in ("at", "pad_s", "evaluated", "retried_jobs")}
        figures = {name: after[name] for name in ("workers", "slots", "backlog")} | {
            "window_s": round(grown["at"], 1),
            "pad_share": round(grown["pad_s"] / grown["at"] / after["slots"], 4),
            "ops_per_s": round(grown["evaluated"] / grown["at"]),
            "retried_jobs": grown["retried_jobs"],
        }
        print(json.dumps(figures))

    def pack(self):
        """Once the load has ended: stop the fronts, and offer this machine's records to the first load machine."""
        for role, index in self.nodes(*FIRST_PORT):
            if self.has_front(role, index):
                self.signal(f"front-{role}-{index}", "TERM")
                time.sleep(1)
        patterns = ["history-*/*"] if self.plan["record"] else ["history-load/*", "history-*/*.faults.json"]
        files = {path.relative_to(self.shared) for pattern in patterns for path in self.shared.glob(pattern)}
        subprocess.run(["tar", "-cf", "records.tar", "--files-from", os.devnull, *files], cwd=self.shared, check=True)

    def check(self):
        """On the first load machine: merge all records, check them, and write the report among the logs."""
        merged = self.shared / "merged"
        merged.mkdir()
        fronted = [host for role in FIRST_PORT for index, host in enumerate(self.plan[role]) if self.has_front(role, index)]
        for host in dict.fromkeys([*self.plan["load"], *fronted, self.plan["ledger"]]):
            records = fetch(f"http://{host}:{FILES_PORT}/records.tar")
            subprocess.run(["tar", "-x", "--strip-components", "1"], input=records, cwd=merged, check=True)
        sys.exit(subprocess.call([self.folder / "veilpay-lab", "check", merged, "--report", self.logs / "report.json"]))


def fetch(url, patience_s=60):
    deadline = time.monotonic() + patience_s
    while True:
        try:
            with urllib.request.urlopen(url, timeout=30) as reply:
                return reply.read()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the plan's folder")
    commands = parser.add_subparsers(dest="command", required=True)

    planning = commands.add_parser("plan", help="make the folder")
    planning.add_argument("--scenario", type=Path, required=True)
    planning.add_argument("--programs", type=Path, nargs=3, required=True, help="veilpay, veilpay-lab and nats-server")
    # Off by default. Gain: the checker sees every vote and share: 4.9 and 4.7 million in `payday-slice`. Why off: it
    # puts a front before each operator and key node, and the records are lost with a machine that is destroyed. Turn
    # on: for a run that is to check the promises, and not only waits. See journal/many-machines.md.
    planning.add_argument("--record", action="store_true", help="record every vote and share, for the checker")
    planning.add_argument(
        "--hosts",
        type=Path,
        required=True,
        help='JSON: "ledger" is a host; "operator", "keynode", "gateway" and "load" are lists of hosts; '
        '"workers" maps an operator\'s index to a list of hosts',
    )

    machine = argparse.ArgumentParser(add_help=False)
    machine.add_argument("--host", required=True, help="this machine's name in the plan")
    for folder in ("data", "logs", "records"):
        machine.add_argument(f"--{folder}", type=Path, default=Path(folder))
    on_machine = functools.partial(commands.add_parser, parents=[machine])
    # Off by default. Gain: an operator starts with its pad on. Not measured. Why off: set-up runs without the pad. Turn
    # on: when a machine is started again after `pad`. No journal entry covers it.
    on_machine("start", help=Machine.start.__doc__).add_argument("--padded", action="store_true")
    on_machine("load", help=Machine.load.__doc__).add_argument("extra", nargs="*", help="for `veilpay-lab bench`")
    on_machine("go", help="On the load machines: start the clock.").add_argument("lead_s", type=float)
    reorg = on_machine("reorg", help=Machine.reorg.__doc__)
    reorg.add_argument("depth", type=int)
    reorg.add_argument("fate", choices=("replay", "shuffle", "drop"))
    on_machine("share", help=Machine.share.__doc__).add_argument("window_s", type=float)
    for name in ("lend", "pad", "unpad", "pack", "check"):
        on_machine(name, help=getattr(Machine, name).__doc__)

    args = parser.parse_args()
    if args.command == "plan":
        return plan(args)
    common = ("folder", "command", "host", "data", "logs", "records")
    options = {name: value for name, value in vars(args).items() if name not in common}
    getattr(Machine(args), args.command)(**options)


if __name__ == "__main__":
    main()
