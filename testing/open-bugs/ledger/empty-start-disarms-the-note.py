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
    shutil.copytree(ledger.data, TMP / "snapshot")
    ledger.start()
    ledger.wait_blocks(10)
    payment = sign(1, nonce=0, to=address(3), value=5)
    receipt = ledger.land(payment)
    ledger.wait_blocks(20)
    ledger.stop()
    shutil.rmtree(ledger.data)
    if not CONTROL:
        # The service manager starts the node again before anybody has looked.
        ledger.start(wait=False)
        until(lambda: ledger.process.poll() is not None or ledger.is_ready())
        ledger.stop(signal.SIGTERM)
        shutil.rmtree(ledger.data, ignore_errors=True)
    shutil.copytree(TMP / "snapshot", ledger.data)
    ledger.start(wait=False)
    until(lambda: ledger.process.poll() is not None or ledger.is_ready())
    if ledger.process.poll() is not None:
        return print(ledger.log.read_text().splitlines()[-1])
    until(lambda: ledger.height("finalized") >= int(receipt["blockNumber"], 16))
    if ledger.rpc("eth_getBlockByNumber", receipt["blockNumber"], False)["hash"] != receipt["blockHash"]:
        again = ledger.land(payment)
        return f"the old copy serves another final block {int(receipt['blockNumber'], 16)}, and ran the lost payment again in block {int(again['blockNumber'], 16)}"


main(scenario)
