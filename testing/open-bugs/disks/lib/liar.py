"""Makes a real operator vote wrongly: one bit of each result flips between its worker and its NATS server. Needs VEILPAY_REPO's .tools."""
import threading
from net import *


def _carry(source, sink, flips):
    try:
        if not flips:
            while part := source.recv(65536):
                sink.sendall(part)
            return
        stream = source.makefile("rb")
        while line := stream.readline():
            body = bytearray(stream.read(int(line.split()[-1]) + 2) if line.startswith(b"PUB ") else b"")
            if len(body) > 150:  # A report, and not a heartbeat. This is within its last ciphertext.
                body[-30] ^= 1
            sink.sendall(line + body)
    except OSError:
        pass


def give_a_bad_worker(n, name):
    def spawn(kind, *command):
        log = open(n.dir / f"{kind}-{name}.log", "a")
        n.processes[f"{kind}-{name}"] = subprocess.Popen(command, cwd=n.dir, env=n.environment(), stdout=log, stderr=log)

    port, detour = n.port(f"nats-{name}"), n.port(f"detour-{name}")
    spawn("nats", os.environ["VEILPAY_REPO"] + "/.tools/bin/nats-server", "-a", "127.0.0.1", "-p", str(port))
    assert until(lambda: socket.create_connection(("127.0.0.1", port)))
    server = socket.create_server(("127.0.0.1", detour))

    def accept():
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=_carry, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    spawn("worker", n.program, "worker", "--nats", f"nats://127.0.0.1:{detour}", "--threads", "2")
    n.stop(name)
    with open(n.dir / name / "node.toml", "a") as file:
        file.write(f'[operator.nats]\nurl = "nats://127.0.0.1:{port}"\n')
    n.start(name)
    assert until(lambda: n.is_ready(name)), n.log(name)


def exhibits(n, key_node):
    """The signatures of the wrong votes that a key node shows."""
    return set(re.findall(r'"signature": *("[^"]*"|\[[^]]*\]|\{[^}]*\})', n.get(key_node, "/v1/evidence").decode()))


def catch_lying(n, name, firm):
    """Has this operator lie until every key node has a new exhibit, and then stops it."""
    before = {k: exhibits(n, k) for k in n.keys}
    give_a_bad_worker(n, name)
    for attempt in range(4):
        if n.processes[name].poll() is not None:  # A checkpoint has contradicted it.
            shutil.rmtree(n.dir / name / "data")
            n.start(name)
        assert until(lambda: all(json.loads(n.get(k, "/v1/status"))["operators_up"] == len(n.operators) for k in n.keys))
        n.write("bonus.csv", f"address,bonus\n{n.addresses['ann']},{attempt + 1}\n")
        n.must(f"payroll pay bonus.csv --period 2027-01 --off-cycle {name}-{attempt} --yes {firm}")
        if until(lambda: all(exhibits(n, k) - before[k] for k in n.keys), 3):
            return n.stop(name)
    raise AssertionError("no wrong vote was seen: " + n.log(name))
