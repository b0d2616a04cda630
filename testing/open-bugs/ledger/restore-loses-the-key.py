#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario():
    import re
    net = Network("--sample")
    running = []

    def run(role, folder):
        process = subprocess.Popen([BIN, role, "--config", folder / "node.toml"], stdout=open(folder / "node.log", "wb"), stderr=subprocess.STDOUT)
        at_end.append(process.kill)
        running.append(process)

    address_of = lambda folder: veilpay("keygen", folder / "identity.key", "--address", must=True)[1].split()[-1]
    treasury = net.payroll("treasury", must=True)[1]
    net.back_up()
    # Two of four, at a threshold of three, are as five of 13.
    founders, newcomers = [net.dir / f"key-0{seat}" for seat in range(4)], [net.dir / "new-0", net.dir / "new-1"]
    ports = [free_port() for _ in newcomers]
    for folder, port in zip(newcomers, ports):
        folder.mkdir()
        net.fund(address_of(folder))
        settings = re.sub(r'listen = ".*"', f'listen = "127.0.0.1:{port}"', (founders[0] / "node.toml").read_text())
        (folder / "node.toml").write_text(f'url = "http://127.0.0.1:{port}"\n{settings}')
        run("keynode", folder)
    net.ledger.wait_blocks(25)
    swaps = [f"{address_of(old)}={address_of(new)}" for old, new in zip(founders, newcomers)]
    for folder in founders[1:]:
        veilpay("committee", "replace", *swaps, "--yes", "--key", folder / "identity.key", "--network", net.file, must=True)
    for port in ports:
        until(Endpoint(port).is_ready)
    assert net.payroll("treasury", must=True)[1] == treasury
    # As docs/committees.md asks of those who leave, there is a backup since the change.
    veilpay("ledger", "backup", "--from", net.ledger.url, "--to", TMP / ("backup" if CONTROL else "newer-backup"), must=True)
    funder = veilpay("keygen", net.dir / "funder.key", "--address", must=True)[1].split()[-1]
    for process in running:
        process.kill()
        process.wait()
    code, said = net.restore()
    for leaver in founders[:2]:
        shutil.rmtree(leaver)
    if code != 0 or any(word in said.lower() for word in ("key node", "committee", "decrypt")):
        return print("it refuses, or warns")
    socket.create_server(("127.0.0.1", net.ledger.port - net.ledger.port % 64))
    (TMP / "restored").symlink_to(net.dir / "ledger-00/data")
    Ledger("restored", "--chain-id", 31415, "--block-ms", 200, "--fund", funder, port=net.ledger.port)
    for role, folders in ("operator", net.dir.glob("operator-*")), ("keynode", founders[2:] + newcomers), ("gateway", [net.dir / "gateway-00"]):
        for folder in folders:
            run(role, folder)
    time.sleep(15)
    if not any(net.payroll("treasury") == (0, treasury) for _ in range(2)):
        veilpay("status", "--network", net.file)
        return "`restore` gave no warning, and nothing opens on the restored ledger, though all four sitting key nodes run"


main(scenario)
