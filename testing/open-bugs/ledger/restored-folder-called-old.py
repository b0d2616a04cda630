#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario():
    os.environ["XDG_STATE_HOME"] = str(TMP / "state")
    ledger = Ledger("ledger", *genesis())
    ledger.wait_blocks(10)
    ledger.stop(signal.SIGTERM)
    shutil.copytree(ledger.data, TMP / "backup")
    ledger.start()
    for nonce in range(3):
        ledger.land(sign(1, nonce=nonce, to=address(2), noise=600_000, gas=30_000_000))
    ledger.wait_blocks(10)
    ledger.stop()
    # The damaged folder is still there, so `restore` asks for another name.
    veilpay("ledger", "restore", "--from", TMP / "backup", "--data", TMP / "ledger.new", "--block-ms", 100, must=True)
    restored = Ledger("ledger.new", *genesis())
    nonce = int(restored.rpc("eth_getTransactionCount", address(1), "latest"), 16)
    payment = sign(1, nonce=nonce, to=address(3), value=5)
    restored.land(payment)
    restored.wait_blocks(10)
    restored.stop(signal.SIGTERM)
    shutil.rmtree(ledger.data)
    restored.data = restored.data.rename(TMP / ("elsewhere" if CONTROL else "ledger"))
    restored.start(wait=False)
    until(lambda: restored.process.poll() is not None or restored.is_ready())
    if restored.process.poll() is not None:
        return f"the newest folder is refused with exit {restored.process.poll()}: {restored.log.read_text().splitlines()[-1]}"
    assert restored.rpc("eth_getTransactionReceipt", payment["hash"])


main(scenario)
